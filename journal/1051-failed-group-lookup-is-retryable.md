# One failed `id` denied a permitted user for an interval

**Found by** an independent tester (a model). It was a regression of 1034.

**Cause.** `MembershipVerifier` cached a failed lookup as an unconfirmed group.

**Fix.** The call gets a retryable error, and the failure is kept for a twelfth of the interval, as in `GroupResolver`.

**Test.** `VerifyingGroupSourceTest.failedLookupGivesARetryableErrorAndIsRepeated` fails without the fix.

**Cost.** Such a call is retried for as long as the lookup fails.
