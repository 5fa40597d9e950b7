# A stream without a pipeline kept its block from repair

## Problem

An independent tester (a model) found that a Java stream that was idle after `append` lost all three replicas of closed bytes, one
failed volume at a time. 0665 had left the same gap at a block boundary.

## Cause

Such a stream sends no heartbeat, so it replaces no member, and repair skips open blocks.

## Fix

`IdleBlockMonitor` has the lease recovered once the block has had a single, finalized replica for 5 s, and the other members are
known to have lost theirs. A member that is only absent does not count. After one loss of three the stream keeps its lease,
because it can still replace that member.

The first version waited for every volume to be accounted for. The reproduction still failed, because a failed volume is not.

## Checks

Both cases of `RecoveryEvidenceTest.repairsTheBlockOfAStreamWithoutAPipelineBeforeItsLastReplicaIsLost` failed before the change.
Two more tests cover failed volumes and absent members. The reproduction reads every byte.

## Cost

The stream's next write fails, at replication 2 after a single loss. A block with two of three replicas is not repaired while its
stream stays idle.
