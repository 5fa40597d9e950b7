# Later elections hid a short rollback

**Found by:** The project's own records (0907, 1132).

**Cause:** A successor compared the nodes' transactions only with the end of the log, which elections and roster records had lengthened. The journaled
limit needs feature version 3, and commits after an election's first record.

**Fix:** A server announces only committed transactions, so every later epoch of the same log starts after them. The active server now also compares each position
with the end of its own epoch, which it knows from the batches that it has read. Below version 3 it journals no absence and no clock until
it has heard a storage node.

**Test:** In `RollbackDetectionTest`, `holdsSafeModeAfterAFailoverWithoutStorageNodesBeforeFinalization`, `holdsSafeModeAfterAFailoverIfAReissuedEpochLostATransaction`
and `holdsSafeModeIfAServerFailsAfterItsFirstCommit` failed without the fix.

**Rerun:** There is no script.

**Cost:** No format changes. Before finalization, absences start only once some node has reached the active server.

**Still open:** The old journal can issue the lost epoch again, and reach the lost transaction before that epoch ends. The node's position is then in the log. It takes
an operator's records before finalization, or several servers that fail at their first commit. A checkpoint also hides where the epochs before it ended.
A position would need an id of its epoch's writer, which the released formats lack. `holdsSafeModeAfterAnOperatorRecordInAReissuedEpochBeforeFinalization` is expected to fail.
