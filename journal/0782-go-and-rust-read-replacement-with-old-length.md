# Go and Rust read a replacement with the old length

Found by an independent tester (a model): deltalake returned the new file cut to the old length, and rclone parts of both files.

**Cause.** Both take the length from a status call, and fetch locations later by path.

**Fix.** `ReportedLengths` refuses the locations. Answering for the earlier file is impossible, because its blocks are gone.

- Go asks for exactly the length of its status. The request must equal the file's length, or be a shorter one that this client was
  given for this file id. Lost records can only cause a refusal. It comes before any byte, so rclone starts again at offset 0.
- Rust's request has no length. The server keeps what the client was told since its last read of the path, and refuses once if that
  was another file whose length would cut this one short. The client's own `create` or `rename2` clears the record.

**Test.** `ReaderTrackerTest`; its refusals failed without the fix. Three runs of the reproduction: 1,860 whole reads by rclone, and 9,909
whole reads and 1,784 errors by deltalake, with no wrong one.

**Cost.** A Rust program that gets a status, and later reads a longer replacement, fails once although its read would have been right.
Each table takes an estimated 10 MB when full.

**Still open.** Status, locations, replacement, status, locations is the sequence of two independent reads, whose second must see
the new file. It is also what rclone sends when it resumes after a read error, and deltalake for two reads of one file object. No answer is
right for both, and rclone repeats a refused attempt. Both cases are expected failures in `ReaderTrackerTest`. Rust is also unchecked when a
failover, an eviction or another thread's read has removed the record.
