# A server with a full disk starved the other's elections

**Found by:** An independent tester (a model), with `full-disk-server-starves-election`.

**Cause:** It stayed the preferred candidate, and retried sooner than the other's delay.

**Fix:** A server that cannot save its watermark has a lower rank. Any server waits out the others' delay after every third lost
election.

**Test:** `WatermarkTest.serverThatCannotSaveItsWatermarkDoesNotStarveTheOther`.

**Rerun:** The script passes, already through 0617.

**Cost:** 600 ms after every third lost election.
