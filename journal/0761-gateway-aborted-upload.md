# An aborted upload replaced a newer version

**Found by** an independent tester (a model); another found the same for `DELETE`.

**Symptom.** A `CREATE` that timed out in safe mode was applied afterwards, over a later upload.

**Cause.** The gateway retried for ten minutes, and then read the whole body from the socket buffer. Jetty notices a closed connection only when it reads or writes.

**Fix.** `ClientConnection` probes the socket before a change starts, before each retry, and before an upload's final rename. `GatewayProxyProvider` is the hook below Hadoop's retry loop; interrupting the thread was rejected, because it needs a watcher thread and can interrupt the cleanup too.

**Test.** `HttpGatewayIT.completeUploadOfDisconnectedClientLeavesOldFile` fails without the fix. The original reproduction passes.

**Cost.** A client that closes only its sending side counts as gone. A request that is pipelined behind a change must be repeated on a new connection. An attempt that a router already holds can still take effect; its client has had no answer.
