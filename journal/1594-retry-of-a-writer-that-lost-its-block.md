# The retry of a pipeline call whose writer has lost its block

**Problem.** A retried `addBlock` or `updateBlockForPipeline` failed with "The call took effect" if the file had been deleted or recovered meanwhile
([1345](1345-histories-that-look-the-same.md)). After a recovery, `addBlock` also blamed the block instead of the lease.

**Rule.** Such a retry gets the answer of a new call by the same stream. The first attempt made an empty block or issued a stamp that nobody used, and neither is left. So the history equals one in
which the call came after the loss. This is not the call's first result: that would need the pipeline in the retry cache, and would only postpone the same exception to the stream's next call.

**Test.** `RetriedCallsTest.retriedPipelineCallOfAWriterThatLostItsFileFailsLikeANewOne` failed in all four cases before. It replaces the expected failure that asked for the first result. Not run on real processes.

**Still open.** Go's `append` to a partial block of a file that is then deleted keeps the error. Other clients can have found the file open, so "not found" would be a wrong answer, and a stream without its block could write into the path's next file
([1194](1194-retry-of-an-append-to-a-deleted-file.md)).
