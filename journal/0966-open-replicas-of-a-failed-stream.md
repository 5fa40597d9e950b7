# The block of a failed stream was never repaired

## Problem

An independent tester (a model) found that successive node losses destroyed the closed bytes under a failed Go append, whose process
kept renewing the lease.

## Cause

0852 covered only finalized replicas. A failed pipeline leaves them open, and so does an idle Go or Rust stream, which replaces no
member.

## Fix

`IdleBlockMonitor` also covers open replicas. It acts after 20 s at a Go writer's first loss, because that write cannot succeed.
At a Java writer's first loss, and at any other's last replica, it waits 2 minutes, in which a live Java stream replaces the member.
If two members are lost together and the third has restarted, recovery still needs `declare-lost --blocks` (0633). The tester's Go
script passes, and its Java variant fails for that reason.

The tester also suspected the heartbeats that an append ignores before its first byte (0665). Its replicas stay finalized, so 0852
covers it.

A Rust stream, or one without a pipeline, with two replicas left keeps its lease and its deficit. A copy outside the pipeline would be stale at the next
byte, only the client can change the pipeline, and a lease recovery would fail a healthy stream
(`repairsTheBlockOfAnUnusedAppendAfterOneLoss`).

## Checks

`RecoveryEvidenceTest.repairsTheBlockOfAFailedWriterAfterOneLoss` failed before the change. So did
`repairsTheBlockOfAnIdleRustAppendBeforeItsLastReplicaIsLost` with appended bytes, but not without.

## Cost

An idle Rust stream of replication 2 loses its lease after one loss.
