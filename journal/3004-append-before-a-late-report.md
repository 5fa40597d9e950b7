# An append right after a close replaced an intact replica

**Found by** an independent tester (a model).

**Symptom.** With no fault, 12,000 appends caused 13 transfers of a whole block, and 13 deletes.

**Cause.** A close returns after two of three reports. The next append built its pipeline from the reported holders, which made the third replica stale.

**Fix.** An append to a block that lacks a replica waits while a responsive node's report of it is due (`LateReportHolds`). That covers a pipeline member, a copy's target, and a
holder that is still scanning after a restart. The report itself releases the call. Putting the unreported member into the pipeline was not tried: Go fails if a member lacks the replica.

**Cost.** The append waits for the slowest member's report, for 9 s at most.

**Test.** `AppendAfterCloseTest`.
