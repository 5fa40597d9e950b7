# The HTTP status of an open file needed its storage nodes

**Found by** an independent tester (a model). It was a regression of 1041.

**Cause.** The gateway opens the file to read its length, which only the storage nodes know.

**Partial fix.** A request whose `User-Agent` starts with `Java/` gets the recorded length: Hadoop's `WebHdfsFileSystem` reads up to
the download's `Content-Length`. Other clients still need the open, because the recorded length would make fsspec read short.
Its failure becomes a `RetriableException`. No run reached that code: with the only node killed, the request stayed in `getBlockLocations`,
and the reproduction timed out after 45 s on a loaded machine.

**Test.** `GatewayStatusIT`, which was not run without the fix. `HttpGatewayIT.statusOfAnOpenFileIncludesItsSyncedBytes` now asks
for the length with a plain request.

**Still open.** The status waits or fails for those other clients. If their user may not read the file, the audit log shows a denied open.
The same tester found that 1049 leaves the parents of a refused upload to a very long path. Each has a test that is expected to fail.
