# Aborted checkpoint uploads kept their space

**Found by:** An independent tester (a model), by reading the code.

**Cause:** Only a commit deleted unused chunks, and a disk that they had filled allowed none.

**Fix:** A node also deletes them when an upload begins, and at its start before it writes anything, unless a checkpoint file is
damaged.

**Test:** `CheckpointStorageTest.deletesChunksOfAbortedUploadAtTheNextUploadAndAtRestart`.

**Rerun:** There is no script.

**Cost:** A node that restarts during an upload receives those chunks again.
