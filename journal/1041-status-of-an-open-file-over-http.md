# fsspec missed the synced bytes of an open file

**Found by** an independent tester (a model).

**Cause.** It reads up to the length of `GETFILESTATUS`, which was the recorded one.

**Fix.** The gateway opens a file that is being written, and reports the length that a download has. Listings keep the recorded length.

**Test.** `HttpGatewayIT.statusOfAnOpenFileIncludesItsSyncedBytes` fails without the fix. The reproduction passes.

**Cost.** One more call for each status. The status of an open file fails while its open does.
