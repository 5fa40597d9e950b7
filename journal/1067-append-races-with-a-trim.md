# An append got a replica that was being deleted

**Found by** an independent tester (a model).

**Symptom.** 17 of 52 Go appends failed within 40 ms after a lowered replication, with no fault.

**Cause.** An append's members were all current holders, including those with a delete order. Go cannot drop a member.

**Fix.** Appends and truncations leave out replicas whose deletion is pending.

**Test.** `PendingDeletionTest.appendGetsNoReplicaThatIsBeingDeleted` failed without the fix. The tester's script now passes.

**Cost.** None known. A successor knows its predecessor's deletions only once the node has answered.
