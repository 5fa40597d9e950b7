# One user's long polls took every permit of an HTTP gateway

**Found by** an independent tester (a model). With 1,000 polls of one user open, another user's poll waited for up to their timeout.

**Cause.** Polls had one queue, which they entered before their user was known.

**Fix.** As for [changes](4303-open-uploads-blocked-all-changes.md), that permit covers only the authentication, and a `ChangeBudget` gives each user a share. One user still gets 1,000.

**Cost.** Up to 1,333 polls run. A waiting one has a thread, so a user's polls beyond about 4,000 are refused.

**Test.** `ChangeFeedIT.longPollsWaitForAnEventWithoutBlockingReads`, now with 1,010 polls and another user's.
