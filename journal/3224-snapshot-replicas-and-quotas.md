# Replicas that only snapshots needed counted towards no quota

**Found by** an independent tester (a model).

**How it showed.** Write at replication 3, take a snapshot, `setrep 1`, delete: 30 MiB were stored under a quota of 12 MiB.

**Cause.** A block keeps the highest replication of its snapshots, but a saved inode counted only the length that it had lost. The reverse hole was open too: a block that was
raised after its snapshot and then truncated off kept the higher replication, and counted with the lower.

**Fix.** A saved inode also counts the replicas of its shared bytes that no newer state has, and a block that no live file has is lowered to what its snapshots need (`SavedReplicas`).

| Option | Result |
| --- | --- |
| Compare each saved inode with the next newer one | Not built. The replications 3, 1, 3, 1 would count five replicas. |
| Change only the formula | Not built. Deleting an older snapshot would subtract bytes that were never added. |
| Store each saved inode's excess, and recompute a file's if its replications differ | Chosen. |

**Cost.** A table of 8 bytes for each saved inode, which is written only after such a `setrep`. It needs feature version 5, and an earlier `setrep` is counted from the file's next one.
The count is of visible bytes: as without snapshots, the cut part of a truncated block is not counted.

**Tests.** `DirectorySnapshotCallsTest.countsTheReplicasThatOnlySnapshotsNeedOnce` and `truncatedBlockKeepsOnlyTheReplicasOfItsSnapshots`. `DirectorySnapshotModelTest` compares the consumed space with the replicas that all states need.
