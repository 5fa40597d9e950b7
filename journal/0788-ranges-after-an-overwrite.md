# After an overwrite, a prefix lists every block

Found by an independent tester (a model), in the fix of [0783](0783-streams-with-a-short-prefetch.md): once a JVM had located the splits of a
file and of its replacement, its prefixes listed every block, and their checksums failed.

**Cause.** Any refused range made `OpenedStreams` expand every later request from offset 0 whose length could be a prefetch size.

**Fix.** Only a request of the refused length is expanded, and only if the refusals fit a stream. A stream asks for a refused block again; a
client that locates splits continues with the next one. A multiple of 5,120 bytes counts as a stream's until the next split follows. Any other
length needs the repetition, and is expanded once. This changes no grant of tokens, so a wrong guess cannot mix files.

**Test.** `ReaderTrackerTest.keepsPrefixesExactAfterSplitsOfAReplacementAreLocated` and `listsEveryBlockOnceToAStreamThatRepeatsARefusedRange`,
which failed without the fix. The reproduction passed. Real streams with prefetch sizes of 1 MiB and 1,024,000 bytes read a replacement,
sequentially and in one positional read of three blocks.

**Cost.** A positional read, or a stream with a prefetch size in whole MiB, pauses once more. Concurrent streams of the latter kind can use up
their retries.

**Still open.** Each has an expected failure.

- The requests are identical, so some sequences of `getFileBlockLocations` still pass for a stream: two splits of a multiple of 5,120 bytes, or
  the same later range twice in a row.
- A positional read counts a failure for each refused block, so with Hadoop's limit of three it can fail from three such blocks on. Valid tokens
  for all but the first would stay in the stream's cache, and could mix files.
