# Streams with a short prefetch size mix two files (K1)

From the project's own records ([0400](0400-location-replies.md)).

**Cause.** A stream that the server does not recognize gets ten blocks, and fetches later ones by path without comparing them.

**Fix.** `OpenedStreams` records the file id of each partial reply from offset 0. [0022](0022-streams-across-overwrite.md) rejected
that for two reasons, which are now handled:

- The same client opens the new file. The record then names several files, and no later range has tokens. Each stream opens the file
  again: the old one notices, and the new one gets every block.
- A failover loses the record. A later range then has no tokens either, and the stream's comparison restores the record.

libhdfs3 never compares, so it gets an error on a mismatch, and tokens if there is no record. That follows its source; it was not run.

**Test.** `OverwriteUnderStreamIT.streamWithShortPrefetchNeverReturnsBytesOfTheNewFile` (three of its four cases failed without the fix),
`streamWithShortPrefetchReadsUnchangedFileAcrossFailover`, and `ReaderTrackerTest`.

**Cost.** Such a stream pauses once after a failover, for up to 3 s with Hadoop's defaults.

**Still open.** Both events together: the record is lost, and the same JVM opens the new file before the old stream continues. It is an
expected failure in `ReaderTrackerTest`. Closing it needs every block for every such open, which fails the checksum of every prefix that is a
multiple of 5,120 bytes. libhdfs3 is unchecked after a lost record, and at offset 0.
