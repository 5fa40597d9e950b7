# Hadoop 3.3's hedging provider ran a change twice after a retry or a failover

**Found by.** The project's own records ([0740](0740-hedged-call-runs-twice.md)).

**Symptom.** A Hadoop 3.3.4 client renamed in a loop through three pauses of both servers and four killed routers. Five renames returned
false although they had moved the directory.

**Cause.** The provider gives each copy and each retry a new call id. The table that paired copies was on the active server's heap, and a
retry through the same router passed for a new call.

**Fix.** From feature version 3 a record names the router of a first attempt, and a copy's fence its original. `HedgedCopies` is an index
of the retry cache, so it survives failovers and checkpoints, and lasts as long as the outcome.

A router remembers each Java change that it left with an unknown outcome (`UnresolvedChanges`): after a ping, a lost connection, or the
refusal of a copy whose original took effect. The same request under another call id gets a retryable error. Every other provider answers
that with a retry count, and then runs. Without one, the call fails after 2 s with "The call may still take effect".

The 2 s first counted for the whole JVM. The black-box test then failed a retrying file system's first attempt, after one that retries nothing had sent the
same request. They now count for each connection (`CallForwarderTest.failsNoFirstAttemptForTheMissingRetryOfAnotherConnection`).

**Test.** `RetriedCallsTest.runsOneOfTheHedgedCopiesAcrossAFailover`, formerly an expected failure, and
`CallForwarderTest.neverSendsARetryThatHasANewCallId`.

**Rerun.** The same faults gave no wrong result and 7 such errors in 5,580 renames. A client with the generated provider beside it had no error.

**Cost.** Up to 20 bytes for each entry of the retry cache, and a second hash lookup for each Java or Rust change (not measured). The
hedging client gets an error for a change that outlasts a ping. A client that retries nothing cannot repeat a change of unknown outcome
for 2 s and one more call on its connection, or at most 30 s.

**Still open.** A retry through a router that has restarted since the first attempt is byte for byte a new call from the same client to
the same address. So is one after a response that the network lost, and one over 30 s late. A copy more than 64 call ids from its original is not paired, because each
wider window fails more calls of clients that retry nothing. `RetriedCallsTest.recognizesHedgedRetryThroughARestartedRouter` is expected to fail.
