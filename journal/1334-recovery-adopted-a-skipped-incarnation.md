# Recovery adopted the bytes of a skipped incarnation

**Found by:** An independent tester (a model), with `recovery-adopts-bytes-of-skipped-incarnation`.

**Symptom:** An older backup was restored and appended to, and then a newer one in which the file was open. Recovery closed it with the other append's bytes, and the right replicas became stale.

**Cause:** Every replica from the committed stamp on was usable, and the longest won.

**Fix:** A replica of a skipped incarnation is not usable. If no other can have the last writer's bytes, the file stays open, the status says why, and `declare-lost --blocks` accepts the longest replica.

**Tests:** `RestoreTrashTest.recoveryPrefersAReplicaOfTheRestoredHistoryToALongerOneOfASkippedIncarnation` and `recoveryUsesAReplicaOfASkippedIncarnationOnlyOnceTheOperatorAcceptsIt` failed before the fix. The reproduction passes.

**Cost:** After a second restore, an open file that the first had recovered needs `declare-lost --blocks`, also if the backup is the same. The server cannot tell the two apart.
