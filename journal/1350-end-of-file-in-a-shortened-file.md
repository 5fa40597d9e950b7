# A stream with a short prefetch size got `EOFException` in a shortened file

**Found by.** An independent tester (a model), `short-prefetch-stream-gets-eof-after-truncate`. It is a variant that [1340](1340-truncate-marker.md) missed.

**Cause.** A later range beyond the new end was empty, for which `fetchBlockAt` throws `EOFException`. A reader that ends at that exception took a length that the file never had.

**Fix.** The active server remembers the file's length at each partial open. It refuses an empty range of the same JVM, path and length that starts below it.

**Test.** `ReaderTrackerTest.refusesAStreamsRangeThatItsFileHasLost` failed without the fix. Both cases of the reproduction now fail with "has changed".

**Cost.** `getFileBlockLocations` beyond the end of a shortened file fails instead of listing nothing, if the JVM has located a prefix of the same length before. One more table of up to 65,536 entries.

**Still open.** After a failover, and for the arbitrary length of a positional read, the request equals that of `getFileBlockLocations` beyond the end, which must list nothing.
`refusesAStreamsRangeThatItsFileHasLostAfterFailover` is expected to fail.
