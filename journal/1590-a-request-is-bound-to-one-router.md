# A client's equal requests are bound to one router

**Problem.** Hadoop 3.3's hedging provider sends a call to every router, each copy under its own call id and with retry count 0. Version 3
paired copies whose ids were at most 64 apart ([0930](0930-hedged-retries-and-failovers.md)). Beside 48 busy threads in the same JVM, a 3.3.6
client got 4 wrong results in 300 hedged creates and renames on a4c0e4ef.

**Options.** Only the last was built.

| Rule | Why not |
| --- | --- |
| Bind each client id to one router | All file systems of a JVM share the id, and can use different routers. Each of their changes would then cost two round trips, and a client of one address would fail for good. A hedging file system keeps the router that answered its first *query*, so it would fail without any fault. |
| Refuse with `StandbyException`, as HDFS does | After a router's death it sends every client back to that router, which lengthens the failover. |
| A refusal moves the binding | The second of two delayed copies runs ([0872](0872-hedged-copy-of-repeated-change.md)). |
| Pair copies at any distance | It needs a count for each request, and a hedging client's retries use that count up. |
| Bind each client id *and request hash* | Chosen |

**Rule.** A record names the router of its call (`bound_router_id`). An attempt with retry count 0 has no effect if the client's last equal
request came through another router. A higher count moves the binding. Refused copies need no table of their own: the attempt that finally runs binds the request.
hdfs-native takes a new client id for each connection (read in its source), so its calls are not bound at all.

**A hedging client at the wrong router.** It never sends a count, so a retryable error would fail it although both routers are healthy. The router
therefore answers with `StandbyException` once a connection has followed a fenced attempt with no counted retry for 250 ms. Any other Java client retries without a pause.

**Results** with Hadoop 3.3.6 on real processes, one run each, a4c0e4ef first:

| Case | Wrong results | Longest operation |
| --- | --- | --- |
| 300 hedged changes in a busy JVM | 4, 0 | |
| 30 new hedging file systems delete the same path, generated configuration | 0, 0 | 135 ms, 66 ms |
| The same with Hadoop's defaults | 0, 0 | 34 ms, 1,283 ms |
| 16 threads repeat equal requests while their router is killed, generated configuration | 0, 0 | 48 ms, 43 ms |
| The same with Hadoop's HA defaults | 0, 0 | 39 ms, 61 ms |

**Cost.** The third row: Hadoop's default back-off before the client is sent on. While a router is down, that provider cannot repeat a request that it last made there,
and neither can a client of one address that retries nothing. A change needs one hash lookup for this instead of three (not measured).

**Version 3.** `Version3HedgedCopies` and `Version3CopyPairing` remain for replay and until finalization. After it they are consulted until the last outcome of version 3 is evicted, so a copy can cross finalization.

**Tests.** `RetriedCallsTest.runsOneOfTheHedgedCopiesWithDistantCallIds` was an expected failure. The simulator sends such copies, and has a planted bug for the binding.

**Not covered.** The provider's *retries* are new calls on the wire ([1345](1345-histories-that-look-the-same.md)). A JVM that mixes it with another provider can move
a binding to the router of a delayed copy, if the two use different connections.
