# Three faults in the witnessed count of a raised target

| Found by | Fault | Fix |
| --- | --- | --- |
| The project's own records (seed 8502152) | Before finalization no row records a lowering, so restoring a target after a restart copied an unreported replica. | Before finalization, every raise allows for a replica on each unaccounted node. |
| The simulator (seed 101000500, and the similar 101001488) | A successor repeated a copy for a raise. From the log and the code: as a standby it got the copies' reports before the raise's record, and took them for the old replicas, one of which was unreported. | Before finalization, the rule above. After it, a journaled copy ([1000](1000-journaled-copy-targets.md)) that is already reported lowers the count while a volume is unaccounted for. |
| An independent tester (a model), from the code | Restoring a target beside unreported nodes lowered the count, and stopped the repair of a known loss. | A raise never lowers it. |

## Checks

`RepairProgressTest.copiesNothingForARestoredTargetBeforeFinalization` and `repairsAWitnessedLossAfterALoweredTargetIsRestored` failed before
the change. Both new seeds pass. Seed 8502152 is from an older workload, and was not replayed.

## Cost

Before finalization, the copies for a raise wait for unreported nodes. A target that was lowered before finalization and is restored after
it is still not recognized, if its excess replica is neither trimmed nor reported by then.
