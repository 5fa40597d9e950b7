# Go and Rust miss the flushed bytes of an open file

Found by an independent tester (a model): of 10,000 synced bytes, rclone read 2,048 with no error, and deltalake panicked.

**Cause.** Only a block's first flush records a length. Java asks a storage node for the rest. Go and Rust take the server's length.

**Fix.** For those clients, `OpenBlockLocator` asks the members, and puts the result into the status, the listing and the locations.
If the length is unknown, the status and the locations fail, because both clients treat a length of 0 as the end without another call.
A listing keeps the recorded length.

Reads do not name their library. `ClientClassifier` uses the client id: Go's is alphanumeric and has no retry count, and Rust's is a UUID
with little-endian fields. One Java id in 16 fits that form too. It counts as Rust's until it opens a stream, creates, appends or renews
a lease on that server. The router's test of consecutive call ids was not used, because a miss there would be a short read.

**Test.** `OverwriteUnderStreamIT.nativeClientReadsEveryFlushedByte`, which failed for both clients without the fix, and
`OpenBlockLocatorTest`. In the reproduction all three clients read 10,000 bytes.

**Cost.** A Go or Rust status call or listing contacts a storage node for each open file, and can wait 5 s for silent ones. Go cannot
remove or append to a file of unknown length, since it starts with a status call. Storage nodes of earlier releases cannot answer, so the
recorded length applies until they are upgraded.
