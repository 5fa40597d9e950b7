# A reused trash checkpoint expired early, and a rename kept a weaker check

**Found by** an independent tester (a model), from the code.

| Cause | Fix | Test that failed before |
| --- | --- | --- |
| A checkpoint that was renamed back to `Current` kept its age if `-expunge` made the next checkpoint, so later removals in it expired early. | That rename clears the age. | `TrashEmptierTest.restartsTheAgeOfACheckpointThatWasRenamedBackToCurrent` |
| A rename that began to enter a trash between two slices kept its check for a move, which needs no permission on the subtree. | A check restarts when its purpose changes. | `SubtreeChecksTest.checksForADeleteOnceARenameWouldEnterATrash` |

Neither was run on real processes, and neither has a cost.

A third lead needs no change: a drain counts a killed node's replicas for the 10 s until its absence is journaled. That equals a kill just after the drain,
and the node drains again if it becomes a block's only holder.
