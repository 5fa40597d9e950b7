# A survivor's backup needed every journal process

**Found by:** An independent tester (a model), with `backup-needs-every-journal-process`. 0606 caused it.

**Cause:** The proof required a non-voting majority besides the survivor.

**Fix:** The survivor counts in that majority, because every election then needs its log. The error also says to start lost
nodes empty.

**Test:** `BackupEndTest.includesAcknowledgedRecordsOfTheSurvivorWithOneEmptyNode`.

**Rerun:** The script passes.

**Cost:** None.
