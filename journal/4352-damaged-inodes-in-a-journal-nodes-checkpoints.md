# A damaged inode among its checkpoints stopped a journal node

**Found by** an independent tester (a model), who cleared one inode on ext4 with `debugfs`. With that of a checkpoint file, the node exited at every start.
With that of a chunk, it stored no checkpoint that shares the chunk, and so trimmed no log.

**Cause.** Such a file can be neither read, nor renamed over, nor deleted. Only errors of a read counted as damage, and a chunk had one possible name.

**Fix.** A checkpoint whose lookup fails counts as damaged. A peer's copy of such a chunk is stored as `KEY.replacement`. A failed deletion of any unused file is skipped.
No vote depends on a checkpoint. The name needs no feature version: the previous release ignores it, and finds the chunk damaged, as it would anyway.

**Not changed.** A damaged inode of a segment, a state file, an owner file or the lock still stops the start, which the docs now state. That is safe (I11), and the node is one of the minority that
the guarantees allow. Going on would need second names for the files that record its promises.

**Cost.** One lookup for each stored chunk. **Tests.** `CheckpointDirectoryTest`.
