# Failed copies of `restore-appended` counted as open blocks

**Found by:** An independent tester (a model): `fsck` showed 30 open blocks with no open file.

**Cause:** Each copy reserves a block. The periodic release of unused ones does not run in safe mode, but `restore-appended` does.

**Fix:** `BlockReplacer` releases the block of a copy that it does not adopt.

**Test:** `RestoreAppendedTest.releasesTheBlockOfAFailedCopyInSafeMode` failed before the fix. Not run on real processes.

**Cost:** None.
