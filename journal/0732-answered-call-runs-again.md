# An answered `delete` ran again

**Found by.** An independent tester (a model), `journal/hedged-delete-runs-after-answer`; for Go, the project's own records (K7).

**Symptom.** The copy of a hedged `delete` in a paused router removed a file that was written after the answer.

**Cause.** Only an answer to a retry was fenced, and a fence stopped only lower attempt numbers. A hedging client duplicates
attempt 0, a paused router's repeat outranks the answered attempt, and Go's numbers restart at each router.

**Fix.** `CallAttempts` fences every answer without an edit. Only a higher retry count of the client may then take effect; for Go,
nothing. Fenced attempts are still evaluated, with `EditWriter` read-only, because refusing them all would fail calls whose reply
a failover lost.

**Test.** `RetriedCallsTest.duplicateGetsTheSameAnswerButHasNoLaterEffect` and
`duplicateOfAnsweredRecoverLeaseDoesNotFenceALaterWriter` fail with the fix disabled. `NamespaceFixture.assertRefused` asserted
the missing fence; it now allows that one record only.

**Rerun.** Passed 3 of 3 times.

**Cost.** A change that fails or has nothing to do writes a record, waits for its sync, and takes a cache entry. If a failover
loses such an answer and the repeat would now have an effect, Go and Rust get a retryable error. No format changes.
