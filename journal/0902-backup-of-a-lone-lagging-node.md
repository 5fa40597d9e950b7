# The backup of a lone, lagging node lacked changes without an error

**Found by:** An independent tester (a model); 0622 left the case without servers open. Another suspected the same of a
long-absent node beside an empty one.

**Cause:** `LogEnd` took the absence of evidence for later records as proof that there were none.

**Fix:** It needs that proof, by the rule of an election: every node answers and a majority votes, or a majority is admitted or
has every server's watermark. One disk alone cannot give it: it is the same whether or not the others committed after its last
write. So the command fails, and `--committed-only` backs up what the disk holds.

**Test:** `BackupEndTest.laggingSurvivorIsIncompleteWithoutAnyServer` and `longAbsentNodeAndEmptyNodeAreIncomplete`. A case of
`BackupRestoreIT` asserted the unproven success; it now asserts the failure, and success once the servers run.

**Cost:** Without every server, the backup of a survivor, or of two restarted nodes of three, needs `--committed-only`. So does
that of a survivor with a torn write.
