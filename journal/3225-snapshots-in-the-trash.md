# A schedule in the trash stopped its expiry, and the feed showed its ages

**Found by** an independent tester (a model).

**How it showed.** A removed directory kept taking scheduled snapshots, so its whole trash checkpoint stayed for good, while the log said "Deleting". The change feed had a `set-times` event with a negative time for each checkpoint and pass.

**Cause.** A schedule follows its file id, and the server silently omits a delete of snapshots. A checkpoint's age is stored as its negated access time.

**Fix.** No snapshot is taken in a trash, by a user or a schedule, and a directory with snapshots cannot move there. The schedule only pauses, so that a directory that is moved back is protected again. It deletes the
scheduled snapshots that an earlier release took in a trash, and the log names a directory whose manual ones hold a checkpoint. A scheduled snapshot now also passes the check for full tables. From feature version 5 on, an age makes no event.

**Tests.** `SnapshotSchedulerTest.takesNoSnapshotInTheTrashSoThatItExpires` and `continuesAfterAReturnFromTheTrash`, `ChangeFeedTest.reportsNoAgeOfATrashCheckpoint`.
