# A restore visited every open file in one task

**Found by** a developer (a model), by reading ([3350](3350-work-is-charged-by-rows.md)). It was not run with a million open files.

**Cause.** The record that accepts a restore sorted and rewrote every lease. `RestoreManager` then listed all restored leases, with their ancestors, up to three times every 250 ms, and the check of leases kept a list of them.

**Fix.** The record copies one bit set (`RestoreMarks`), and a lease gets its flags when it is read. Checkpoints have the same bytes as before, so no feature version is needed.
`OpenBlockSealer` continues behind the last lease that it has examined, and ends a task by a `RowBudget`. Attempts for blocks without a replica, which visit the whole roster, yield the thread after 64.

**Cost.** One bit for each inode row, until the last restored file is closed. Above 4,096 such files, the count in the refusal of `discard-history` includes deleted ones that are not freed yet.

**Still linear.** The same record removes up to a million delegation tokens, and a finalization visits every lease of a cluster that was ever restored. Neither was measured.

**Test.** `RestoreOpenFilesTest.closesManyOpenFilesInBoundedTasks`, with 4,500 files at a depth of 1,000.
