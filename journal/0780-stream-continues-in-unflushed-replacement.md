# A stream continues in an unflushed replacement

Found by an independent tester (a model): a gateway download returned 11 MB of a deleted file and 56 MB of the new one.

**Cause.** A stream that opens its file again compares the two block lists pairwise. An open first block without a recorded length
was not listed, so nothing was compared.

**Fix.** `ReaderLocations` lists that block for every request from offset 0 whose length can be a prefetch size: a multiple of 5,120
bytes or of 1 MiB. Listing it for all requests would fail the checksum of such a file. No cost.

**Test.** `BlockLocationsTest.listsFirstBlockWithoutRecordedLengthToAStream`, which failed without the fix. The simulator's `FileReader`
required the empty list; for a stream it now requires every block. The reproduction gave a broken response in 3 of 3 runs.
