# A stream's request for an open block's length queued behind disk calls

**Found by** a developer (a model), in the project's own records.

**How it showed.** The open of a file that was being written failed if every member answered later than `client.data-timeout`.

**Cause.** Every such request ran on a small pool of workers, which requests for other blocks can hold while they wait for a disk. Yet the usual answers need no disk: the length that the server has decided, and that of a replica in its pipeline.

**Fix.** The network thread gives those two answers.

**What remains.** Members whose processes or networks are slower than that timeout fail the open, as they would fail the read. A member also takes the block's lock for a finalized replica of an open block.

**Test.** `ClientConfigurationTest.readerGetsTheLengthOfAnOpenBlockFromASlowMember`, formerly an expected failure.
