# Why the simulator missed 0730, 0732 and 0733

**Found by.** The fix of those bugs.

**Symptom.** All seeds passed with the three bugs.

**Cause.** Its clients had unique ids, never sent an attempt twice, and never gave up after a retryable error. They also closed an
attempt's connection before the next, so the server dropped late attempts. It runs no routers, and checked only that a call is
logged at most once, which all three bugs satisfy.

**Fix.** `DuplicateWorkload` reuses a call id for another request, and delivers an attempt after its call was answered or refused.
It shares the fourth client, so every seed runs differently; no fault or check was removed.

**Test.** Three planted bugs restore the old logic. Seeds 6, 5 and 9 caught them. The planted wall clock in the trash, adapted to
the new code, was caught at seed 777.
