# A stream with a short prefetch size took an empty replacement for its own file

**Found by.** The project's own records ([0941](0941-stream-adopts-an-empty-replacement.md)).

**Cause.** Only the opens that the server recognizes by their length got the sentinel block. Any other stream accepted the empty list, failed one read, and then returned the end of the file.

**Fix.** The active server remembers each JVM's requests from offset 0 that had a block and whose length can be a prefetch size. The same request gets the sentinel if the file has no block.

**Tests.** `OverwriteUnderStreamIT.streamWithShortPrefetchDoesNotTakeAnEmptyReplacementForItsEnd`, on real processes, was an expected failure. `ReaderTrackerTest` covers the other lengths.

**Cost.** `getFileBlockLocations` of an emptied path lists one empty block, and `getFileChecksum` fails, for a length of that kind which the JVM has used there before. One more table of up to 65,536 entries.

**Still open.** After the record is lost, or with a prefetch size that is a multiple of neither 1 MiB nor 5,120 bytes, the comparison equals a first request for a prefix of an empty file, which must list nothing.
`listsASentinelForAnEmptyReplacementAfterFailover` is expected to fail.
