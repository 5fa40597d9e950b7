# Bug: a deposed server took 30 s to undo scheduled snapshots

Found by an independent tester (a model).

**Symptom.** After a partition of 6 s there was no standby for half a minute.

**Cause.** The undo of each record rebuilt the maps of all 84,000 snapshots. The scheduler appended its whole pass without a journal majority. Removing a root also visited every deleted snapshot of every root.

**Fix.** Each change of the maps records its inverse, and a root knows its deleted snapshots. Schedules and reclaims pause without a majority, as the trash does. One rebuild for each undo would still have cost 30 ms.

**Cost.** None known.

**Test.** In `TaskBudgetTest`: `undoesASnapshotOfEachOfManyRoots`, `deletesTheMostRootsBeforeTheirSnapshotsAreReclaimed` and `appendsNoBackgroundRecordWithoutAJournalMajority`.
