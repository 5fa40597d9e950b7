# No backup could be made while the only checkpoint was damaged

**Found by:** A developer (a model), who left it open in [1146](1146-backup-with-a-damaged-checkpoint.md).

**Cause:** `BackupWriter` needed one of the listed checkpoints, although no node trims its log before it has two.

**Fix:** If none is intact and a node has transaction 1, the backup holds the whole log.

**Test:** `BackupRestoreIT.backsUpTheWholeLogIfTheOnlyCheckpointIsDamaged` runs on real processes, and failed before the fix.

**Cost:** None. With two damaged checkpoints and a trimmed log the journal has no complete state, so the command still fails.
