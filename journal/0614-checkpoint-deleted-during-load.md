# Journal nodes deleted the checkpoint that a standby was loading

**Found by:** The project's own records (K22).

**Cause:** They kept only the newest two, and the log after the older.

**Fix:** A loading server or a backup asks them to retain its checkpoint and the log after it. That ends with the replay, after a
minute of silence, or after 30 minutes.

**Test:** `SlowLoadTest`, `CheckpointStorageTest`.

**Rerun:** There is no script. It was not repeated at full scale.

**Cost:** More journal disk space during a load, and a new request that older nodes refuse.
