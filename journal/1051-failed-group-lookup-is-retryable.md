# One failed `id` denied a permitted user for an interval

**Found by** an independent tester (a model). It was a regression of 1034.

**Cause.** `MembershipVerifier` cached a failed lookup as an unconfirmed group.

**Fix.** The call gets a retryable error, and the failure is kept for a twelfth of the interval, as in `GroupResolver`.

**Test.** `VerifyingGroupSourceTest.failedLookupGivesARetryableErrorAndIsRepeated` fails without the fix. The reproduction times out, because it ends
the failure only after the response, and the gateway now retries. A copy that ends it after 3 s passes, with a listing after 5.1 s.

**Cost.** Such a call is retried for as long as the lookup fails.
