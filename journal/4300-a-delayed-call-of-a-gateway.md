# A gateway's delayed call replaced a later file

**Found by** a developer (a model), as the rest of [3157](3157-changes-that-outlived-their-clients.md).

**How it showed.** A gateway checks that its client is connected, and then sends its call. If the network, a paused router or a pause of the gateway delayed that call, the client could leave and write a newer file elsewhere.
The call then replaced, deleted, moved or truncated it. Only the S3 delete, which names a file id, was safe.

**Fix.** The check of the client now lies between two calls. The first is refused with the version of every existing inode that its edit would affect, and the second must state that version.
Whatever the client writes after leaving is later than the check, and so changes the version. It is a hash of the epoch, the file id and the last edit at or below the inode, which the active server keeps in memory.

**A bug in this fix.** The first version used a directory's totals. An independent tester (a model) overwrote a file two levels down with one of its length, and the delayed delete of the directory passed.
Each edit now also raises the version of its ancestors (`TargetVersionTest`).
That table first took 512 KiB for each epoch, and 32 parallel simulations then exhausted the tests' heap of 1 GB. It now takes 128 KiB, and those tests have 4 GB.

| Option | Result |
| --- | --- |
| Refuse a call that is more than a second old | Not built. An overloaded server would refuse every call, and safety would depend on a clock. |
| The transaction id of the last change of each name | Not built. The gateway would need a recent position from every reply. |
| Answer 503 if the file has changed since the request arrived | Not built. Concurrent uploads of one key would fail, and a large one would be sent again. |
| Repeat without a limit | Not built. The delete of a directory that others keep changing would never end. The fifth call is unguarded. |

**Cost.** One more call and one fence record for a gateway's overwrite, rename or change of attributes, and for each HTTP upload, which renames its temporary file. A new S3 key costs nothing. Every edit reads its ancestors' rows once more.

**Tests.** `HttpGatewayIT.delayedCallKeepsWhatItsClientWroteAfterLeaving` and `S3GatewayIT.delayedCommitKeepsWhatItsClientWroteAfterLeaving` hold a call in the gateway's socket. All eight cases fail without the guard.

**What no gateway can fix.** A proxy can deliver a request after its client has left, and a thawed machine can get the client's FIN long after the request. Until then the gateway receives the same bytes as from a client that
has just sent that request and still waits, which it must serve. Only the client can tell them apart: by `If-Match`, or by an [attempt number](3158-attempts-of-an-sdk-request.md). `delayedCallBehindAProxyKeepsALaterFile` is the expected failure.
A late upload can also create a key again that was deleted meanwhile, because an absent file has no version.
