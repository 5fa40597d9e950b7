# One Java client in 16 gets Rust's refusals

Found by an independent tester (a model), in the fixes of 0781 and 0782: `exists` of an open file waited while its storage nodes were down, and
`getFileChecksum` of a replaced file failed.

**Cause.** One Java id in 16 has the form of Rust's, and one Rust id in 16 that of Java's. The rest of their call headers can be equal.

**Fix.** For such an id, `ReaderTracker` refuses only the reading of data, which Java does through other requests.

- While the length is unknown, the status has the recorded length. A read that this would truncate is refused later.
- A refused request for locations succeeds, with tokens that storage nodes accept only for checksums (`ChecksumTokens`).

Placeholder tokens were tried first, and failed the checksum: nodes must not let Hadoop repeat a block there, because it counts the length twice.

**Test.** Three tests of the ambiguous id in `ReaderTrackerTest`, which failed without the fix, and
`BlockReadTest.acceptsChecksumTokenOnlyForAChecksum`. The reproduction passed, also with paused instead of killed nodes. Of 100 deltalake
clients that read a replaced file, 93 got the server's error and 7 the storage nodes'; each read the new file after opening it again.

**Cost.** Such a Java client still gets the flushed length of an open file, and waits for silent members until their query times out. Such a Rust
connection gets the recorded length instead of an error, which is an expected failure in `ReaderTrackerTest`. By its source, hdfs-native used
without a status call then ends before the open block. The token is not gated on a feature version: a storage node of an earlier release refuses
it, so that checksum fails until the node is upgraded.
