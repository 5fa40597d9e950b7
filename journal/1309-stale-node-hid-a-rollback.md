# Before finalization, a storage node that connected first hid a rollback

**Found by:** An independent tester (a model), with `stale-node-hides-rollback`.

**Cause:** Below feature version 3 there was no announcement limit. A node that had missed the lost history was told of the other nodes' absences, in a reissued epoch. The server then
took those nodes' positions for its own.

**Fix:** The limit applies at every version. Only its record needs version 3.

**Test:** `RollbackDetectionTest.holdsSafeModeIfANodeThatMissedTheLostTransactionsConnectsFirst` failed at version 2 without the fix.

**Rerun:** The script passes.

**Cost:** None.

**Still open:** With a failover in that time, those absences count like the operator's records of 1302.
