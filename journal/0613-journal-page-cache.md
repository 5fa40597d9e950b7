# A restart trusted bytes that a failed sync had left in the page cache

**Found by:** The project's own records (K14), for journal nodes and node state.

**Cause:** Linux marks such pages clean, so a later sync does not write them.

**Fix:** A journal node rewrites the frames that no later frame proves synced, and a storage node rewrites its state, before the
sync at start-up. The journal's state and the watermark were already written again.

**Test:** `DiskErrorTest.savesRecordThatAFailedSyncLeftOnlyInThePageCache`, `NodeStateStoreTest`.

**Rerun:** There is no script.

**Cost:** Two small syncs for each volume at start-up.
