# A `delete` that safe mode refused ran later

**Found by.** An independent tester (a model), `calls/refused-delete-applies-later`.

**Symptom.** The first attempt waited in a paused router while the retries were refused, and ran after safe mode.

**Cause.** A retryable error fenced nothing, although it can be the client's last answer.

**Fix.** It fences the client's earlier retry counts. Consecutive retries on one connection need no further record, because the
router drops an attempt when the next arrives. A failed group lookup had the same flaw, in front of the cache: for a retried
change its error now says that the call may still take effect.

**Test.** `RetriedCallsTest.delayedAttemptDoesNotRunAfterSafeModeRefusedItsRetries`,
`delayedGoAttemptDoesNotRunAfterSafeModeRefusedItsRedirect` and
`GroupResolverTest.failedLookupLeavesTheOutcomeOfARetriedChangeUnknown` fail with the fix disabled.
`refusesChangeInSafeModeAndAcceptsItsRetryAfterwards` asserted the missing fence; it now compares every byte after the first
attempt, and all but the retry outcomes after the retry.

**Rerun.** Passed 3 of 3 times.

**Cost.** About one record for each refused call that is retried, also in safe mode.
