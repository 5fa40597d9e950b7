# A restored journal stored a checkpoint of the replaced history

**Found by:** An independent tester (a model), by reading the code. The simulator confirmed both paths.

**Cause:** An upload carried only the namespace id, which a restore keeps. A node with an empty log and an old checkpoint also
joined the restored journal, whose nodes then copied that checkpoint.

**Fix:** An upload carries the restore epoch of the journal from which the server has its state. The epoch of the last listing
would not do, because a server lists every 2 s. A node with a checkpoint from before the restore exits, like one with a log.

**Test:** `ForeignDirectoryTest.restoredJournalRefusesCheckpointOfServerThatWasPaused` and
`nodeWithOnlyACheckpointOfTheReplacedJournalExits`.

**Rerun:** There is no script.

**Cost:** A request field, which earlier releases omit or ignore.
