# Suspended subtree checks have a budget

**Found by** an independent tester (a model). After 0886, changes below a directory stayed four times slower for 30 s after 64 summaries of it were abandoned.

**Cause.** Each suspended check examines every change, and only time bounded that work.

**Fix.** A suspended check is also discarded once the changes that it has examined, times the number of other suspended checks, exceed 131,072.
So 64 checks end after about 2,000 changes, and a single client that retries after its timeout keeps its progress.

**Test.** `SubtreeChecksTest.discardsSuspendedChecksThatMultiplyTheCostOfChanges`.

**Rerun.** The test fails without the fix. The unmodified reproduction passes, with a ratio of 1.1 instead of 4.2.

**Cost.** If many clients reconnect at once below a busy directory, their checks start again.
