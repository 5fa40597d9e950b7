# Stale copy targets held later repairs

An independent tester (a model) found both on real processes. They are regressions of [1000](1000-journaled-copy-targets.md).

| Cause | Fix | Test that failed before |
| --- | --- | --- |
| Only the active server learned that a target had denied a copy whose result was lost. | The denial is journaled like a failure. | `SuccessorRepairTest.repairsALaterLossOfABlockWhoseCopyWasDenied` |
| An unreported target was left out of a later loss's witnessed count, and subtracted again as awaited. | It is awaited only once it has reported. A starting server follows only the copies of a deficit that it has witnessed. | `repairsALaterLossOfABlockWhoseCopyWentToAnUnreportedNode` |

Each reproduction passed in one run.

Two waits remain possible, from the code only. A standby that applies a copy's record after that replica was trimmed keeps awaiting the target.
And a block that needs two copies can wait for an unreported node, if the first copy's report overtook its record ([1001](1001-raised-targets.md)).
