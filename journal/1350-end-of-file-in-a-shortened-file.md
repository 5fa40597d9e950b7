# A stream with a short prefetch size got `EOFException` in a shortened file (open)

**Found by.** An independent tester (a model), `short-prefetch-stream-gets-eof-after-truncate`. It is a variant that [1340](1340-truncate-marker.md) missed.

**Cause.** A later range beyond the new end was empty, for which `fetchBlockAt` throws `EOFException`. A reader that ends at that exception took a length that the file never had.

**Tried and undone.** The active server remembered the file's length at each partial open, and refused an empty range of the same JVM, path and length below it. The reproduction passed.
But an independent tester (a model) showed that the gateway then refused `GETFILEBLOCKLOCATIONS` of a shorter replacement to every user (`gateway-refuses-range-of-rotated-file`).
The stream's request equals that of `getFileBlockLocations` beyond the end, which must list nothing. A narrower rule would only make that failure rarer, and was not tried.

**Tests.** In `ReaderTrackerTest`, `refusesAStreamsRangeThatItsFileHasLost` is expected to fail, and `listsNothingBeyondTheEndOfAShorterReplacement` guards the other caller.
