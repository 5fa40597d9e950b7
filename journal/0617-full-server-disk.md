# Full disks on the servers hid that no journal node could stop

**Found by:** An independent tester (a model), with `full-server-disks-hide-lost-redundancy`.

**Cause:** A process's first save of the watermark needed free space, and its failure was only logged.

**Fix:** An intact file is overwritten in place. A failing or hung directory is an impairment.

**Test:** `WatermarkTest.serverThatRestartsOnFullDiskSavesItsWatermark` and `standbyWithHungDiskReportsImpairment`.

**Rerun:** The script passes.

**Cost:** None.
