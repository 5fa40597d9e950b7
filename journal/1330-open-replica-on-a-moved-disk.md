# Recovery ignored an open replica on a disk that had moved to another node

**Found by:** An independent tester (a model), with `open-replica-on-moved-disk-is-dropped`. After `declare-lost --blocks` the file was empty, although a running node held its synced bytes.

**Cause:** Outside the pipeline, recovery took only finalized replicas.

**Fix:** If the members lack the recorded bytes, it also fences every stale replica from the committed stamp on, unless the block can have divergent replicas.
Such a replica never counts as complete, so the other rules still decide whether the operator must accept a loss.

**Test:** `RecoveryEvidenceTest.closesAtAnOpenReplicaOutsideThePipelineOnceTheLossIsAccepted` failed before the fix. The reproduction passes.

**Cost:** Such a recovery also waits for that node.
