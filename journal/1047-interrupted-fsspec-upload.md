# An interrupted fsspec upload replaces the old file (open)

**Found by** an independent tester (a model).

**Cause.** `WebHDFile._initiate_upload` completes an empty `CREATE` with `overwrite=true`, and `_upload_chunk` sends an `APPEND` for each buffer, with no mark on the last.

**Fix.** None is possible: an interrupted upload sends the same requests as a complete upload of its first part.

**Test.** `HttpGatewayIT.uploadInSeveralRequestsKeepsTheOldFileUntilItsEnd` is expected to fail.

**Cost.** None.

**Checked again** with fsspec 2026.9.0 on real processes. Its file object flushes and closes also when its `with` block raises. An upload that failed
after 5 MiB and 100 bytes, and a complete one of those bytes, sent the same five requests, equal in method, URL, headers and body. The gateway must
store the second when it answers the last request, so it stores the first. Nor can it hide the empty `CREATE`, which is all that another client's empty file is.

The README's remedy was wrong for an existing target: `RENAME` answers false, as in HDFS, and fsspec's `mv` ignores the answer. It now names `renameoptions=OVERWRITE`.
