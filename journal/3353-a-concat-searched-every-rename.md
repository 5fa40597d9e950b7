# Bug: a concat in an often renamed directory stalled both servers

Found by an independent tester (a model).

**Symptom.** A concat of 9,000 files took 33 s and six failovers.

**Cause.** `findNewestSnapshot` queued every retained entry of an ancestor before it followed the newest, and ran several times for each source.

**Fix.** The search is depth first from the newest link, so its first result excludes the rest. That was not enough while the snapshots are deleted and not yet reclaimed, because every link then fails. So a record also remembers the result for its last directory.

The results must equal those of the previous release, whose standby replays the same records. With a temporary patch, both searches ran at every call in 300 seeds of `DirectorySnapshotModelTest`, and never differed.

**Cost.** None known. The concat takes 0.22 s from the client on a loaded machine, as without renames, which is still near the watchdog's 0.31 s.

**Test.** `TaskBudgetTest.concatenatesTheMostFilesInAnOftenRenamedDirectory`.
