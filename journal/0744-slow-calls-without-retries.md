# Slow calls of clients that retry nothing (K27)

**Found by.** The project's own records.

**Symptom.** With the generated configuration, `dfsadmin`, `haadmin` and `hdfs://HOST:PORT/` clients failed any call above 0.5 to
1 s.

**Cause.** The router restarts the 1 s timeout with a retryable error, which these clients do not retry.

**Fix.** Any byte restarts that timeout. For an admin call the router answers each ping with two more bytes of a padded response
header (`PaddedResponse`).

**Test.** `RouterFaultIT.adminCallOutlastsTheGeneratedTimeout`, with Hadoop 3.5's client, fails with the fix disabled.
`callToOneAddressOutlastsTheGeneratedTimeout` is expected to fail.

**Cost.** Another call on the same connection ends a padded call with a retryable error.

**Still open.** File calls to `hdfs://HOST:PORT/`. Padding fixes the response's length in advance and blocks the connection's
other responses, and the router cannot tell these clients from retrying ones. Nor does a client progress while every router is
slower than `client.rpc-timeout`.
