# Streams with a short prefetch size: seeks, failovers and prefixes

**Found by.** The project's own records ([0783](0783-streams-with-a-short-prefetch.md), [0788](0788-ranges-after-an-overwrite.md)), and a load of
concurrent reads that was written to check a fix of them.

**Symptom.** A JVM that had opened a file failed seeks and positional reads in its replacement.

**Cause.** A refused stream opens the file again, gets every block, and compares the lists by index. After a seek its own list has a gap, so it reports
"Blocklist has changed" for the same file.

**Fix.** An open of a replacement gets every block at once, if it asks for exactly ten of the file's blocks, as Hadoop does by default.

**Test.** `OverwriteUnderStreamIT.streamWithDefaultPrefetchSeeksInAReplacement`.

**Cost.** A JVM that has located a prefix of a file gets every block for the ten-block prefix of its replacement, and no checksum of that prefix.

**Tried and undone.** The server granted later ranges only to a JVM whose call 0 it had answered in its current epoch. That ended the mixing after a failover,
and with two more rules the expected failures of the positional read and of two splits passed too. But every other JVM, such as each one
after a failover, was then refused on unchanged files. Up to 13 of 48 concurrent reads failed, against none before.

**Still open,** each with an expected failure:

- A stream's later range is the same request whichever file it opened. So a server that has not seen the open must grant it, which can mix files if the JVM has
  opened the replacement since, or refuse it, which fails a stream with a gap. A stream that was open at a failover and then seeks is such a case.
- An open is the same request as `getFileBlockLocations` of a prefix. So with another prefetch size, either the first streams of a replacement can fail,
  or prefixes list every block.
- rclone's resumption and each read of deltalake open the path again, with the calls of an unrelated read ([0782](0782-go-and-rust-read-replacement-with-old-length.md)).
  Their status call already returns the new length, modification time and file id.
