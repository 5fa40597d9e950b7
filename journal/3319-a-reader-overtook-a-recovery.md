# Bug: a reader got bytes that a running recovery then dropped

Found by the simulator, in one of 300 fresh seeds (3600034).

**Symptom.** A block was closed at 619 bytes after a reader had got 964. Those bytes had never been acknowledged.

**Cause.** The first member was down with 964 bytes, so the recovery relied on the second alone, and finalized it at 619. Before its record committed, the first member returned and a reader asked both.
The rule showed the longest replica if at most one member had less, because a recovery of restarted members asks two. But a recovery asks no further once one member is complete.

**Fix.** A reader gets no bytes beyond a complete replica. It waits until the recovery has closed the block.

**Cost.** That wait.

**Test.** `OpenBlockLengthTest.showsNoBytesBeyondACompleteReplica`. The seed passes. No real cluster has shown it.
