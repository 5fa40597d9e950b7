# `concat` in a deep directory

**Found by** an independent tester (a model). 3,000 sources at depth 991 blocked the apply thread and caused failovers (`namespace/concat-deposes-active`).

**Cause.** A short `/.reserved/.inodes/ID` path expands to any depth, and applying the record walked all ancestors three times for each source.

**Fix.** Reserved paths are refused, as in HDFS's `FSDirConcatOp`, so the request's size bounds the resolution. Applying the record updates
the ancestors once, to the same totals.

**Test.** `ConcatCallsTest`.

**Rerun.** Refused after 164 ms, with no stuck thread and no failover. A request of 2 MiB of ordinary deep paths was not timed.

**Cost.** A `concat` that names a file by its id now fails.
