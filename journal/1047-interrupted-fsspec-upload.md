# An interrupted fsspec upload replaces the old file (open)

**Found by** an independent tester (a model).

**Cause.** `WebHDFile._initiate_upload` completes an empty `CREATE` with `overwrite=true`, and `_upload_chunk` sends an `APPEND` for each buffer, with no mark on the last.

**Fix.** None is possible: an interrupted upload sends the same requests as a complete upload of its first part.

**Test.** `HttpGatewayIT.uploadInSeveralRequestsKeepsTheOldFileUntilItsEnd` is expected to fail.

**Cost.** None.
