# Later losses waited for an unrelated maintenance window

An independent tester (a model) found both on real processes. They are regressions of [0704](0704-unreported-copies.md), apart from the
second one's first cause.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A block that was written after a restart was not repaired. | It inherited the shortfall of the deleted block that had its slot, because an event in the same period changed nothing. | A close at a new version clears the history. |
| A block with a replica on a decommissioned node was not repaired. | The queue took it for part of a drain. When that node was lost, its replica counted twice in the earlier shortfall. | Only draining nodes make a copy part of a drain. An event after a drain's start includes its shortfall. |

`SuccessorRepairTest.repairsABlockInTheSlotOfOneThatLackedAReplica` and both cases of `repairsALossBesideADecommissionedHolder` failed before
the change. Each reproduction passed in one run. There is no cost.
