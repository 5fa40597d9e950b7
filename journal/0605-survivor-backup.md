# No backup could be made of a surviving journal disk

**Found by:** An independent tester (a model), with `operator/survivor-backup-impossible`.

**Cause:** The command waited for a commit position at the newest checkpoint, which no node could advance.

**Fix:** A checkpoint is committed state, so the backup ends at it if the commit position is lower. The listing also waits 500 ms,
because empty nodes can be the first majority.

**Test:** `BackupRestoreIT.backsUpSurvivorWhoseSavedCommitPositionPrecedesItsCheckpoint`. It fails if the backup ends before its checkpoint.

**Rerun:** The script passes.

**Cost:** A backup takes 500 ms longer.
