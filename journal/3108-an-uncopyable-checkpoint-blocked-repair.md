# A checkpoint that could not be copied kept a node from repairing its own

**Found by:** an independent tester (a model), from the code. The test confirmed it.

**How it showed:** While the peers listed a newer checkpoint with a chunk that none could serve, a journal node never fetched the damaged chunks of the checkpoint that it had. That older one is the fallback for exactly this case.

**Cause:** `CheckpointReplicator` always preferred the newer checkpoint.

**Fix:** After a failed copy, the other kind goes first. It costs nothing.

**Test:** `CheckpointStorageTest.repairsItsOwnCheckpointWhileANewerOneCannotBeCopied`.
