# Bug: raising or lowering a replication of 512 stalled the apply thread

Found by an independent tester (a model).

**Symptom.** Lowering it deposed the active server. Raising it delayed every user's changes by 4–11 s.

**Cause.** A trim counted each holder's rack again for each victim, which is cubic. The assessment after every report searched lists for duplicates, which is quadratic. Placement visited every holder for every candidate, also for a new pipeline.

**Fix.** `ExcessReplicas` and `BlockHolders` count racks once, and choose the same nodes as before. `DistinctIntList` finds a node in constant time. The events of a block with more than 16 replicas only mark it,
and slices assess it. The trims of such blocks share a limit of 8,192 orders.

**Cost.** Lowering a replication of 512 trims about 8 blocks a second, by arithmetic. Reports still reach the apply thread through a queue without a bound of its own; the copy windows and that limit bound what is ordered.

**Test.** `ExcessReplicasTest` and `BlockPlacementTest` count steps. `RepairSchedulerTest.raisesAndLowersAHighReplicationWithOneOrderPerReplica` checks the result of the slices, but no test counts the assessments.
