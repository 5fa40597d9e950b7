# A rebuilt watermark blocked every election

**Found by:** An independent tester (a model), with `calls/rebuilt-watermark-blocks-elections`.

**Cause:** It took the highest durable position of any node, which only that node held.

**Fix:** The watermark stays incomplete until the commit position has passed that bound.

**Test:** `WatermarkTest.rebuiltWatermarkDoesNotRequireRecordThatOnlyOneNodeHolds`.

**Rerun:** The script passes.

**Cost:** That case needs `trust-journal`.
