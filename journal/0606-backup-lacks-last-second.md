# A backup without a server lacked the last second

**Found by:** The project's own records (K4).

**Cause:** It ended at the saved commit position. The later records may be acknowledged, or a deposed writer's (0014).

**Fix:** `LogEnd` includes them if every election must adopt them, or if the journal has lost its majority and all watermarks show
no later epoch. Otherwise the command fails and says so. One disk alone cannot tell the two cases apart.

**Test:** `BackupEndTest`.

**Rerun:** There is no script.

**Cost:** Without that proof the command needs `--committed-only`, and then lacks those records.
