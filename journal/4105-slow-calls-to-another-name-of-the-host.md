# Slow calls failed if the URI named the host differently

**Found by** a developer (a model), as a remainder of [0938](0938-calls-to-one-address.md).

**How it showed.** With the generated configuration, a call to `hdfs://localhost:PORT/` failed after 0.5 to 1 s if `cluster.metadata-servers` said `127.0.0.1`. So did an IP address for a name, and a short name for a full one.

**Cause.** A router answers a ping with a retryable error. Hadoop retries only if a proxy provider is configured for the URI's exact host text.

**Fix.** The configuration names that provider for each host's short name, and for both names of the loopback address. `keelfs client-conf` also adds the IPv4 addresses and canonical names that it resolves.

**Rejected,** from Hadoop's source. `dfs.client.retry.policy.enabled` covers every name. But it also becomes the connection policy of HA clients, which would repeat a refused connection as often before they fail over.

**Cost.** `client-conf` waits for the name service. A client of another HDFS at one of these names retries too.

**What remains.** Any other alias, such as a CNAME, because no name service lists them.

**Tests.** `RouterFaultIT.callToAnotherNameOfTheHostOutlastsTheGeneratedTimeout`, formerly an expected failure, and `ClientPortsTest.namesARetryingProviderForEveryAliasOfAHost`.
