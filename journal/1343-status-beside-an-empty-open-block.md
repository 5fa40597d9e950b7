# Go and Rust missed a truncate if the last block was open and empty at their status

**Found by.** The project's own records ([0940](0940-read-after-truncate-and-growth.md)).

**Cause.** Such a status recorded no block, so any longer file with the same id passed for one that had grown.

**Fix.** The status locates the preceding block too, and records the one that holds the last visible byte.

**Tests.** `BlockLocationsTest.listsTheBlockBeforeAnOpenBlockInAStatus` and `OpenBlockLocatorTest.namesThePrecedingBlockInTheStatusWhileTheOpenBlockIsEmpty` failed without the fix.
They replace an expected failure in `ReaderTrackerTest`, whose stub returned the status that the server no longer sends. `refusesFileThatWasTruncatedAndHasGrownSinceItsStatus` covers the refusal.
Not run on real processes.

**Cost.** One more block lookup for the status of an open file.
