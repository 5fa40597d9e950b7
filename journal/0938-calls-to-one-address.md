# Slow calls to `hdfs://HOST:PORT/` failed (K27)

**Found by.** The project's own records ([0744](0744-slow-calls-without-retries.md)).

**Cause.** With the generated configuration a router answers a ping with a retryable error, and such a client retried nothing.

**Fix.** Hadoop looks a proxy provider up by the URI's host. The generated configuration names `IPFailoverProxyProvider` for each metadata host, which
retries at the URI's address under the same call id. That key also makes a `webhdfs://` client of the host repeat changes, so
`dfs.http.client.failover.max.attempts` is 0. The black-box test's pinned clients unset the provider, so that they still send each call once.

**Test.** `RouterFaultIT.callToOneAddressOutlastsTheGeneratedTimeout`, formerly an expected failure.

**Cost.** Such a client waits for a dead router or a safe mode for ten minutes, like one of the cluster's name. WebHDFS clients of another HA cluster need that key raised.

**Still open.** A URI that spells the host differently. And `dfsadmin`'s error after seven pings: each byte that restarts the timeout is part of the response, whose
two lengths are complete after seven. `Client.receiveRpcResponse` needs a body after a success and rejects one after an error, so no lengths suit both.
