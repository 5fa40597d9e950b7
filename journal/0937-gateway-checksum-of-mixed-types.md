# `GETFILECHECKSUM` of mixed checksum types gave status 500

**Found by.** An independent tester (a model), once: a `NullPointerException` for a file with CRC32 and CRC32C blocks.

**Cause.** Hadoop's client returns null for such a file.

**Fix.** An `IOException` that names the cause.

**Test.** `JsonResponsesTest.explainsAMissingChecksum`. Not rerun on real processes.
