# A raise copied a replica that an unreported node still had

**Found by** a developer (a model); see [1001](1001-raised-targets.md).

**Cause.** After finalization, a row without a recorded lowering was taken for a block without excess replicas. A lowering from before
finalization is not recorded, and neither is an untrimmed copy.

**Fix.** Such a raise allows for a replica on each unaccounted node, as it does before finalization, unless only the block's first pipeline has written it.

**Test.** `RepairProgressTest.copiesNothingForATargetThatIsRestoredAcrossFinalization` was expected to fail, and passes. Not run on real processes.

**Cost.** While a node is unreported, the copies for a raise wait if the block predates finalization, or was ever copied, appended to or recovered.

**Still open.** A recorded lowering is trusted, so a block that was lowered both before and after finalization can still be copied
(`copiesNothingForATargetThatIsLoweredAgainAfterFinalization`). We tried to distrust it too. That delayed the raises of blocks whose history is
complete, and failed `RepairGateTest.copiesNothingForALoweredAndRestoredTargetWhileARackIsUnreported`. No bit of the row tells the two apart.
