# Recovery ignored the moved replicas of a restored Java append

**Found by:** An independent tester (a model), with `moved-java-append-loses-synced-bytes`. [1328](1328-restored-go-append-that-moved.md) missed this case.

**Cause:** Java records a length only at its first sync. If that was empty, the append looked like one that followed the restore, for which longer replicas hold discarded bytes.

**Fix:** An append to a block from before a restore sets the row's flag for divergent replicas, until it commits a stamp. An open block without the flag was open at the backup, so its longer replicas are used.

**Tests:** `RestoreTrashTest.recoveryOfARestoredJavaAppendWithoutARecordedLengthUsesAReplicaThatHasMoved` failed before the fix. Another test covers an append after the restore. The reproduction passes.

**Cost:** An append that follows a restore but precedes finalization has no flag. If it is still unused at finalization and loses every member, it can close with the bytes that the restore had discarded.

**Still open:** The flag needs feature version 3. `recoveryOfARestoredJavaAppendUsesAReplicaThatHasMovedBeforeFinalization` is expected to fail.
