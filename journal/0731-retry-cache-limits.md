# Eviction and call id wrap (K6)

**Found by.** The project's own records.

**Symptom.** Three cases in docs/limits.md: a retry after its client's mark was evicted, a retry 268 million call ids late, and a
new change after 1.88 billion idle call ids.

**Cause.** The cache is bounded, and call ids have 31 bits.

**Fix.** With the request hash of 0730, the third case needs an identical request under the same call id; otherwise the call runs
or fails as too old. In the second, a retry whose outcome is still cached now fails with "may have taken effect".

**Test.** `RetryCacheTest.tellsVeryLateRetryFromAnotherRequestAfterAWrap`. `recognizesRetryAfterItsClientsMarkWasEvicted` is
expected to fail.

**Still open.** A retry whose outcome and mark are both gone. A request holds only client id, call id and retry count, so it
equals the call of a new client whose first attempt was lost. Refusing it would fail new clients in every failover, and
remembering every client needs unbounded memory. It takes 4 million other clients' changes during one call.
