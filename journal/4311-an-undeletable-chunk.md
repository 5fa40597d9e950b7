# One undeletable chunk stopped a standby's checkpoints

**Found by** an independent tester (a model), with a cleared inode in the checkpoint cache.

**Cause.** The cleanup after a checkpoint threw at that file, and so failed the checkpoint's work at every retry. Journal nodes had the same loop.

**Fix.** As in [4304](4304-a-damaged-trash-entry.md), a failed cleanup skips that file. **Cost.** A warning at each checkpoint.

**Test.** `ChunkCacheTest.skipsAChunkThatItCannotDelete`. The journal node's loop has none.
