# Release 0.1.0 refused the retry of a routed call (K30)

**Found by.** The project's own records.

**Symptom.** During an upgrade, a direct retry after a lost reply could fail as "answered already".

**Cause.** Fences held routed attempt numbers above 2^30, and 0.1.0 compares them with the plain retry count.

**Fix.** Fences hold the client's retry count.

**Test.** `RetriedCallsTest.fenceHoldsTheRetryCountOfTheClient` fails with the fix disabled. The comparison was read in 0.1.0's
source, and not run.

**Cost.** None.
