# A large segment size blocked every restart

**Found by:** An independent tester (a model), with `journal/segment-size-blocks-restart`.

**Cause:** The start read each segment, and kept its batches, in the heap.

**Fix:** `FrameReader` scans through a buffer of 4 MiB. A limit on the setting would not have opened existing segments.

**Test:** `SegmentScannerTest.readsLargeSegmentThroughBoundedBuffer`.

**Rerun:** The script passes.

**Cost:** None.
