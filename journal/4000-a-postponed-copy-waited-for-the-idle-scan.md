# A postponed copy waited for the idle scan

**Found by** an independent tester (a model).

**Symptom.** Files were written while one of three storage nodes was paused for a few seconds. Their blocks got the third replica up to a minute after the node resumed, against a stated 10 s.

**Cause.** A block leaves the repair queue when it has no usable source or target, and only a scan queues it again. The last scan had found nothing, so the next was a minute away.
A node that resumes before it is absent sends no new report, so nothing brought that scan forward.

**Fix.** `PostponedCopies` records that a block has left the queue in this way. Scans then go on as if the last one had found it, and one starts as soon as any node has become usable as a source or a target.

**Cost.** While a copy is postponed, the apply thread looks at every node 20 times a second.

**Test.** Both cases of `RepairProgressTest.repairsAShortPipelineWhenItsOnlyTargetResumes` failed without the fix.
