# Hadoop 3.3's hedged copies both ran

**Found by.** An independent tester (a model), `journal/hedged-call-runs-twice`.

**Symptom.** A new client's `create` replaced its own file, and its `rename` returned false.

**Cause.** In 3.3.6 the hedging handler is no `RpcInvocationHandler`, so every copy and every retry has a new call id and retry
count 0.

**Fix.** `HedgedCopies` presumes a copy if one client id sends the same request through another router within 64 call ids. Two
file systems of one JVM can do the same, so the copy never gets the original's result. It is fenced and gets a retryable error,
which a hedging client ignores and any other retries. Refusing first attempts at the standby's router, as HDFS does, was rejected:
it would fail clients of `hdfs://HOST:PORT/`.

**Test.** `RetriedCallsTest.runsOneOfTheCopiesThatAHedgingClientSendsUnderDifferentCallIds` fails with the fix disabled.
`runsOneOfTheHedgedCopiesAcrossAFailover` is expected to fail.

**Rerun.** Passed 3 of 3 times.

**Cost.** A table of 32,768 requests on the heap. A client of `hdfs://HOST:PORT/` gets the error if its JVM has just made the same
change through another router.

**Still open.** The table is lost in a failover. A retry by this provider, also after the router's answer to a ping, is the same
on the wire as a new call, and can run again.
