# After a restore, replicas that Go extended block repair, or are deleted

**Found by:** An independent tester (a model), on four nodes: replication 4, `setrep 3`, a backup, a Go append, and the restore. `restore-trash` brought back the
trimmed replica. The block stayed at 1 of 3 replicas, its copies failed once a second, and appends got no answer in 60 s. On six nodes it was repaired, and the three
longer replicas were then deleted, although a newer backup may need them.

**Cause:** Go and Rust append without a new stamp, so the longer replicas are `STALE`, not `UNKNOWN`. `AppendedBlockRestore` gives a readable block a new id only
for `UNKNOWN` replicas, a node refuses a shorter copy with the same stamp (`ReplicaStore.createCopy`), and `ReplicaTrimmer` deletes stale replicas.

**Outline of a fix:** Give the verdict `UNKNOWN` to a longer replica with the stamp of a closed block from before a restore. Repair then avoids its node,
`restore-appended` renumbers the block, and no trim deletes it. It must also stay `UNKNOWN` once the old id is gone, which needs a record of the replaced ids.

**Why it is open:** Renumbering for `STALE` replicas too is one line, but it makes the longer replicas obsolete while the new block has a single replica.
No independent test of the larger change was possible any more.

**Tests:** `RestoreAppendedTest.restoresReplicationOfABlockWhoseOtherReplicasAreLongerUnderItsStamp` and
`keepsLongerReplicasWithTheStampOfABlockThatHasItsReplication` are expected to fail.

[1321](1321-longer-replicas-are-kept.md) fixed it for feature version 3.
