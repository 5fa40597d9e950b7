# Recovery closed a restored Go append short if every member had an older replica

**Found by:** A developer (a model), who left it open in [1149](1149-restored-go-append-closed-short.md).

**Cause:** `restore-trash` can return a replica from before the append to every member. Recovery took that for an unused append.
`restore-trash --block` replaced stale replicas of closed blocks only ([1144](1144-stale-replica-hid-the-trashed-one.md)).

**Fix:** A Go or Rust append from before a restore stays open while no usable replica has appended bytes. `--block` also covers open blocks from before a
restore, and never replaces a replica by a corrupt one. A fence that searches the trash was rejected: it would close the file short once the longer replica is purged.

**Tests:** `RestoreTrashTest.recoveryOfARestoredGoAppendWaitsAlthoughItsMemberRestoresAnOlderReplica` and `namedBlockReplacesAStaleReplicaOfAnOpenBlock` failed before the fix.
On real processes, the file closed at 1,000 of 1,500 bytes before the fix, and with all of them after it.

**Cost:** An append that was open at the backup and never wrote a byte needs `declare-lost --blocks`, which closes it at its full length.

**Still open:** Before finalization, `--block` replaces no replica. `namedBlockReplacesAStaleReplicaBeforeFinalization` is expected to fail.
