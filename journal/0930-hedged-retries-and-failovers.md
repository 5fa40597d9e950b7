# Hadoop 3.3's hedging provider ran a change twice after a retry or a failover

**Found by.** The project's own records ([0740](0740-hedged-call-runs-twice.md)).

**Symptom.** A Hadoop 3.3.4 client renamed in a loop through three pauses of both servers and four killed routers. Five renames returned
false although they had moved the directory.

**Cause.** The provider gives each copy and each retry a new call id. The table that paired copies was on the active server's heap, and a
retry through the same router passed for a new call.

**Fix.** From feature version 3 a record names the router of a first attempt, and a copy's fence its original. `HedgedCopies` is an index
of the retry cache, so it survives failovers and checkpoints, and lasts as long as the outcome.

**Tried and undone.** A router remembered each Java change that it had left with an unknown outcome, and refused the same request under another call id:
retryably at first, and finally if no retry count followed. That ended the wrong results of the rename loop. But it failed calls of the generated provider
in `BlackBoxIT` and `RollingRestartIT`, and a tester (a model) made it fail a hedging client without any fault. File systems of one JVM share a client id, so
nothing identifies the hedging one.

**A regression.** Before finalization the pairing uses a `RetryCache` on the heap, one of whose tables was 8 bytes too small. An independent tester (a model) halted the
active server with 560,000 clients (`unfinalized-client-filter-overflows`). `RetryCacheTest.cacheOnTheHeapTakesAnyNumberOfClients` failed in the same way.

**Test.** `RetriedCallsTest.runsOneOfTheHedgedCopiesAcrossAFailover`, formerly an expected failure.

**Cost.** Up to 20 bytes for each entry of the retry cache, and a second hash lookup for each Java or Rust change (not measured).

**Still open.** The retries of the symptom, which are byte for byte new calls: `RetriedCallsTest.recognizesHedgedRetryUnderANewCallId` is expected to fail. And a copy
more than 64 call ids from every attempt that the server remembers ([0942](0942-hedged-copy-of-a-refused-call.md)).
