# A live writer lost its lease while the journal's disks hung

**Found by:** An independent tester (a model), with `lease-lost-while-journal-disks-hang`. 1307 missed it.

**Cause:** A round without records needs no sync, so the server kept its majority although nothing could commit, and the lease times ran on.

**Fix:** They also start again while a record has been uncommitted for 3 s.

**Test:** The case `HUNG_JOURNAL_DISKS` of `PipelineTimeoutOutageTest` failed without the fix.

**Rerun:** The script's default case passes.

**Cost:** No lease expires while commits take that long.

**Still open:** The active server's status waits for a commit in that state. `answersTheStatusWhileJournalDisksHang` is expected to fail. A writer behind paused routers
loses its lease too, because the server cannot tell it from a dead one.
