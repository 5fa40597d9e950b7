# The balancer moved nothing after a restore

**Found by:** An independent tester (a model). `balancer wait` succeeded after "0 B moved", before and after `discard-history`.

**Cause.** The planner skipped every irregular slot. A new block's slot is irregular while it holds a discarded block's replicas, and a restored block's as long as a replica is longer.

**Fix.** It skips a block only for its own replicas that are not current, or that a newer backup needs.

**Test:** `BalancerTest.movesRestoredBlocksWithLongerReplicasOnlyAfterTheHistoryIsDiscarded` failed before.
