# A backup lacked a change after a damaged tail

**Found by:** An independent tester (a model), with `backup-omits-damaged-tail`.

**Cause:** `LogEnd` counted a voter that had removed a tail toward the verified majority, which an election does not (0900). Beside a
lagging node and a server's old disk, nothing revealed the lost record.

**Fix:** Such a voter counts only once it is admitted.

**Test:** `BackupEndTest.laggingNodeAndVoterWithRemovedTailAreIncomplete` failed without the fix.

**Rerun:** `backup create` refused.

**Cost:** In that state a backup needs the third node, or `--committed-only`.

**Not covered:** The watermarks still verify a node that does not vote, because the backup of a survivor depends on that. So that
backup trusts the servers' directories to be current.
