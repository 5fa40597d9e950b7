# A journal node that reached no peer never caught up

**Found by** the work on [0911](0911-node-that-only-servers-reach.md), which left it as a known issue with a test.

**Cause.** The active relayed the log to such a node, but checkpoints, the position of a trimmed log and the namespace id came only from peers. So the node could neither catch up after a trim, nor trim its own log.

**Fix.** A node reports when, for a second, it has formed no majority with the voting peers that it reaches. The writer then copies the newest checkpoint to it, and tells it the trimmed position, which goes through the same code as a peer's answer.
An empty node takes the namespace id of a server that claims an epoch, and so has a majority. Admission is unchanged. An older node never makes that report, so no feature version is needed.

The first fix asked only for one peer. An independent tester (a model) showed that two of five nodes which reached only each other then stayed behind.

**Cost.** The active server carries that node's checkpoints, at `journal.checkpoint-bandwidth`.

**Test.** `FailoverTest.nodeThatOnlyServersReachCatchesUpWithTrimmedLogs`, `twoNodesThatReachOnlyEachOtherCatchUpWithTrimmedLogs` and `nodeThatOnlyServersReachGetsEveryCheckpoint`, and `BlockedStartTest.emptyJournalNodeThatOnlyServersReachCatchesUp`.
