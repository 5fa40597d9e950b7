# The hedged copy of a refused `delete` ran

**Found by.** An independent tester (a model), `hedged-copy-of-refused-call-runs`.

**Symptom.** A hedging client retried a `delete` through 8 s of safe mode, and then wrote a file. A paused router resumed, and the file disappeared.

**Cause.** The attempt beside the paused copy was refused without a record, and the one that ran was over 64 call ids away.

**Fix.** `CallAttempts` also pairs copies with refused first attempts, in its cache on the heap.

**Test.** `RetriedCallsTest.fencesTheHedgedCopyOfACallThatSafeModeRefused` failed without the fix.

**Rerun.** Passed 3 of 3 times.

**Cost.** 19 MB of heap from the first refusal on.

**Still open.** A failover, or 32,768 other refused calls, removes that entry.
