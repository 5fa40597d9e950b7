# The hedged copy of a repeated `delete` ran

**Found by.** An independent tester (a model), `hedged-copy-of-repeated-delete-runs`.

**Symptom.** With Hadoop 3.3's hedging provider, a JVM deleted a directory twice and wrote a file in it. A paused router resumed, and
the file disappeared.

**Cause.** `HedgedCopies` kept only the latest original of each request, so the router's second copy counted as a new call.

**Fix.** It keeps every original, and matches a copy to the nearest by call id that has none from that router.

**Test.** `RetriedCallsTest.fencesEveryHedgedCopyOfARepeatedDelete` fails without the fix.

**Rerun.** Passed 1 of 1.

**Cost.** A tree lookup instead of a hash lookup for each change (not measured). A JVM that repeats a change through one router and
then through another can get one retryable error for each repeat within 64 calls, instead of one in all.
