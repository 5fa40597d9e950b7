# A second stream continues in a replacement after a failover

Found by an independent tester (a model), with two streams of one JVM that had a short prefetch size.

**Cause.** The first stream's comparison recorded the new file as the opened one, so the second stream got its later range.

**Fix.** A range that is refused for lack of a record now also expands the next opens of its length. Those restore no record, so every stream
has to compare its own blocks. Marking the whole path instead was tried, and failed the positional read of
`streamWithShortPrefetchReadsUnchangedFileAcrossFailover`.

**Test.** `ReaderTrackerTest.makesJavaStreamCompareItsBlocksAfterFailover` required the grant. It now requires the whole list and the refusal,
and failed without the fix. In the reproduction both streams got "Blocklist for /file has changed".

**Cost.** The open cases of [0788](0788-ranges-after-an-overwrite.md) can also occur without an overwrite.

**Still open.** After the failover, an open that is not expanded restores the record: a new stream's before any refusal, one of another length, or that
of a positional read. So does the comparison of a stream whose prefetch size is no multiple of 5,120 bytes.
