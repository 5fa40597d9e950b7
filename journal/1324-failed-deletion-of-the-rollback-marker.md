# A failed deletion of the file `rolled-back` was not repeated

**Found by:** A developer (a model), who left it open in [1147](1147-rollback-marker-after-a-reload.md).

**Cause:** `RollbackMarker` only logged the error, so the next start discarded the marks and the watermark.

**Fix:** It repeats a failed update every 10 s.

**Test:** `RollbackMarkerTest.repeatsAFailedDeletion` failed before the fix. Not run on real processes.

**Cost:** None.

**Still open:** A server that is down during the override, or runs an earlier release, keeps the file. At its start it cannot tell that from a return to the intact journal,
for which the file exists. `keepsTheWatermarkOfAServerThatMissedTheOverride` is expected to fail.
