# Bug: one record freed a million blocks

Found by an independent tester (a model).

**Symptom.** Deleting 200 files that had grown since a snapshot deposed the active server.

**Cause.** Cutting a deleted file down to its snapshot's blocks counted as one of 512 steps. So did freeing 512 KB of extended attributes, and passing a copy's blocks to an older copy.

**Fix.** `ReclaimSteps` charges each block, copy and further attribute. A record now exceeds its steps by at most one file.

**Cost.** The count is part of the log format, so it applies only from feature version 5.

**Test.** `TaskBudgetTest.freesTheLargestFilesThatHaveGrownSinceASnapshot` and `comparesAndFreesTheLargestAttributes`.
