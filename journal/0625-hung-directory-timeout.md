# A hung directory was reported after 40 election timeouts, not 10 s

**Found by:** An independent tester (a model), by reading the code.

**Cause:** `MarkStore` counted saves, whose interval follows `journal.election-timeout`.

**Fix:** It converts its ticks to a duration.

**Test:** `WatermarkTest.hungDiskIsReportedAfterTenSecondsWithLongElectionTimeout`.

**Rerun:** There is no script.

**Cost:** None.
