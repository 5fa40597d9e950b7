# A stream with an unusual prefetch size had no block to compare

**Found by.** An independent tester (a model), `odd-prefetch-stream-misses-truncate`. It is a variant of [0780](0780-stream-continues-in-unflushed-replacement.md).

**How it showed.** A stream with a prefetch size of 65,536 bytes opened a file whose first block had no recorded length. After a truncate or an overwrite it read the new bytes.

**Cause.** That block was listed only for multiples of 1 MiB or 5,120 bytes, so the stream's list was empty and equalled any other.

**Fix.** Every Java request from offset 0 lists it, as HDFS's `BlockManager` does.

**Test.** `ReaderTrackerTest.listsAFirstBlockWithoutARecordedLengthForAnyPrefetchSize` failed without the fix. Both cases of the reproduction now fail with "Blocklist has changed".

**A regression.** The entry first had the negative length by which a stream learns an open block's length, as an independent tester (a model) showed (`negative-block-location-length`).
It now has length 0. The same test checks that, and failed before. That reproduction passes.

**Cost.** `getFileBlockLocations` of such a file has one entry instead of none.
