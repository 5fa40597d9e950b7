# Go and Rust still append under the old stamp

**Problem.** Go and Rust never ask for a new stamp before an append, so a finalized replica can grow under its stamp. A replica of the old length then looks like one of an unused append, also on an old disk.
The aim was a rule that removes this exception whole.

**Option 1: their appends start a new block.** It is one condition, and removes the exception whole, because they never reopen a replica. Tried with Go 2.3, which appended 100 bytes 1,000 times
on four storage nodes (one run each, on a loaded machine):

| | Same block | New block |
| --- | --- | --- |
| One append, with its close | 13 ms | 16 ms |
| Go reads the 100 kB | 3 to 6 ms | 517 to 671 ms |
| deltalake reads them | 19 ms | 742 ms |
| At `namespace.max-blocks-per-file`, set to 1,000 | Not reached | `addBlock` fails |

With the default limit, a log that a Go program appends to would stop at its 10,000th append. Rejected.

**Option 2: the reply carries a new stamp, which the nodes adopt at the pipeline's setup.** Not built. Bytes would be acknowledged before that stamp commits, so an old disk would still look like an unused append.

**Option 3: the server has the holders reopen under a new stamp, commits it, and then replies.** Designed, but not built, because it trades the exception for others of the same two clients:

- The call becomes two records with a round of orders between them. A retry after a failover must resume that round, and too few holders leave a lease to recover. That is the held call that [1510](1510-sealed-blocks.md) removed from truncates.
- Both clients close an unused append without contacting a node. Its replicas are then open, so `complete` needs another round of orders.
- A node must let a writer resume an open replica under its own stamp, which it refuses today to fence duplicate streams.
- Rust can still commit a stamp that no member has, so `OpenBlockLength` keeps that case.
- An unfinalized version 3 needs every present branch for one more release, so nothing could be deleted now.

**Decision.** Keep the exception. Sealed blocks removed its worst part: a block that was declared lost or restored is never reopened, so no two appends share a stamp beyond the same length, and
version 4 needs no copy under a new id. What remains is `OpenBlock.mayAppendWithoutNewStamp`, which costs waits and no wrong answer. Option 3 is worth building when version 3 ends.

**Not tested.** Option 1 with the real Rust client, which deltalake cannot make append.
