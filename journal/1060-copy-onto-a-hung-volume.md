# A copy onto a hung volume never ended

**Found by** an independent tester (a model).

**Symptom.** A volume hung while it received repair copies. Those blocks stayed short for ever, also after `declare-lost` and a failover.

**Cause.** The copy's worker opened no `StallScope`, so the copy stayed registered, and the node refused every confirmation of the block. Deletions, plain confirmations and restores had the same gap.

**Fix.** `StallScope.runTask` answers once, at the stall or at the end, and every order and verification uses it. A stalled deletion or restore leaves its remaining replicas alone, because it has been answered. A stalled copy's buffer is not reused. A hung source is unchanged: the target's idle timeout ends that copy.

**Test.** `CopyTest.failsWhenTheTargetVolumeStalls` and `OrderTest.answersAStalledDeletionAndDeletesNoFurtherReplica` failed without the fix. The tester's script now passes.

**Cost.** None known.
