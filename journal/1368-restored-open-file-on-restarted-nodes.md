# A restored open file was unreadable on restarted nodes, and `fsck` called it healthy

**Found by** an independent tester (a model).

**Cause.** The file had got a new stamp after the backup, so its replicas were unknown. A starting node was told not to serve them, while `fsck` counted them as serving.

**Fix.** Both use `ReplicaLocations.isReadable`. It accepts a member's replica of an open block with a later stamp of this history or its discarded continuation,
as a node that has not restarted serves it anyway. A replica of a skipped incarnation may have other bytes, so it stays rejected, and `fsck` no longer counts it.

**Test.** `RestoreOnRestartedNodesIT.readsAFileThatWasOpenAtTheBackupAndAppendedToSince` failed without the fix. The tester's script passes. The skipped incarnation has no test.

**Cost.** None.
