# An HBase log beyond its block size cannot be closed

Found by an independent tester (a model): HBase logged "The block's length must be from 0 to 4194304", and fell back to lease recovery.

**Cause.** HBase's log has one block, which grows while the log cannot be rolled. Storage nodes and recovery accept that, but
`PipelineCalls.checkBlockLength` did not.

**Fix.** The bound is the largest block size, 16 GiB, in every call that records a length.

**Test.** `WriteCallsTest.closesBlockThatExceedsTheBlockSize`, which failed without the fix. The reproduction had no close error.

**Cost.** Such a block can take a directory over its space quota when it is closed, as it already could through lease recovery.
