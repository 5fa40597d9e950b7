# A live writer lost its lease during a journal outage

**Found by:** An independent tester (a model), with `live-writer-loses-lease-in-journal-outage`. A regression of 0852 and 0966.

**Cause:** The time that a stream has to replace a lost member ran on while the server could not answer it. Only the soft and hard limits started again.

**Fix:** It also starts again after a time without a journal majority, a pause of the server, and safe mode.

**Test:** `PipelineTimeoutOutageTest` failed without the fix in all three cases.

**Rerun:** The script passes.

**Cost:** After such an interruption, the block of a failed stream waits up to 2 minutes longer for its repair.
