# A backup of a lagging node lacked acknowledged changes without an error

**Found by:** An independent tester (a model), with `lagging-survivor-backup-is-silently-short`.

**Cause:** `LogEnd` looked only at the reachable nodes' logs.

**Fix:** Marks and watermarks beyond the backup's end make the command fail. A writer's commit position suffices only if a
voting majority hears from a writer.

**Test:** `BackupEndTest.countsAcknowledgedRecordsThatALaggingSurvivorLacks`.

**Rerun:** The script passes.

**Cost:** Such a backup needs `--committed-only`. With no metadata server running, nothing reveals the lag.
