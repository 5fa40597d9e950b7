# The restore runbook purged the trash entries that it still needed

**Found by:** An independent tester (a model), with `restore-runbook-purges-needed-trash`. Its `stale-trash-replicas-hide-open-java-block` has the cause of [1320](1320-restored-append-with-older-replicas.md).

**Cause:** `restore-trash` selected by stamp alone. It returned every replica that was deleted before the backup, and left only those of files that were appended to and then deleted.
On a volume that its trash had filled, the copies of `restore-appended` then purged these, before the operator could name them.

**Fix:** The command goes on to name each block from before the restore that still has no reported replica with its bytes, 1,000 in an order. It leaves the replicas of a skipped incarnation to `--block`.

**Tests:** `RestoreTrashTest.restoresTheAppendedReplicasOfBlocksThatHaveNoOther` and `restoresTheAppendedReplicaOfAnOpenBlockInsteadOfAnOlderOne` failed without the fix. Both reproductions pass.
Three tests of `--block` now return the stale replica through the store, because the command without it no longer leaves one.

**Cost:** Each node lists its trash once more for each 1,000 missing blocks. Without `--block`, the command can now move a stale replica to the trash too.

**Still open:** A node cannot tell which entries the metadata refers to, and safe mode deletes nothing. So the needless replicas keep their space until it ends, and the copies can lack room.
`leavesTheReplicasOfDeletedFilesInTheTrash` is expected to fail.
