# A truncate whose client had left cut a later file

**Found by.** An independent tester (a model), `abandoned-truncate-cuts-later-file`.

**How it showed.** A truncate waited for a paused holder, and its client exited. Another client overwrote and closed the file, which then lost all but 500 bytes.

**Cause.** A call that waited for a prefix copy ran again by path, whether or not its client was still connected. The gateway's connection also stays open after its own client has left.

**Fix.** Such a truncate or Go append is dropped if its connection has closed. A resumed truncate also fails if the file's id, last block or length has changed.

**A missed variant.** That error was retryable at first, so the router repeated the call itself, as an independent tester (a model) showed (`router-repeats-abandoned-truncate`). It is now final, and so fences
repeats. `keepsAReplacementFromTheHeldAttemptAndItsRepeat` failed before, and replaces the test of the retry. Both variants of that reproduction pass.

**Elsewhere.** Calls that wait in safe mode, for a group lookup, for a subtree check or for a repair already test the connection. A held `complete` or `fsync` needs its stream's lease and block, and only records that stream's bytes.

**Tests.** Three cases of `HeldCopyCallsTest` failed without the fix. Both variants of the reproduction pass, and three of `cancelled-truncate-cuts-later-write`, in which another independent tester (a model) found the same bug.

**Cost.** A truncate that overlaps another change of its file fails, and its caller has to repeat it. That includes another truncate, as an independent tester (a model) showed (`concurrent-truncate-fails`):
the file's last block and length do not tell it from a truncate and an append. `completesTwoOverlappingTruncatesToDifferentLengths` is expected to fail.

**Still open.** The gateway sees a disconnect only between attempts, and Hadoop RPC cannot cancel a call. So an HTTP truncate that is already waiting still cuts its unchanged file.
`HttpGatewayIT.truncateThatWaitsForAStorageNodeIsCancelledByADisconnect` is expected to fail.
A failover or a retryable refusal makes a router repeat a truncate by path, like any change, while its connection is open. The router cannot see that a thread of the client has stopped waiting.
