# Full server disks stopped checkpoints

**Found by** an independent tester (a model), and left open in [1306](1306-open-items-of-the-journal.md).

**Symptom.** While every metadata server's disk was full, no checkpoint was written, and the journal grew until its own disks were full.

**Cause.** An upload names all its chunks first, so they were staged in the server's cache.

**Fix.** A chunk that the cache cannot store stays in memory (`UncachedChunks`). Every 16 of them are uploaded under a list of the keys so far, without a commit. The protocol is unchanged: a node already keeps the chunks
of a connection's last list. A node that has missed a batch fails alone, and later copies the checkpoint from its peers.

**Cost.** About 32 MiB of heap. Such a checkpoint has no cached chunks to build on, so it compresses every table again; only changed chunks are sent.

**Test.** `BlockedStartTest.writesACheckpointWhileEveryServerDiskIsFull`, which also restarts both servers from such checkpoints.
