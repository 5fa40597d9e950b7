# Recovery closed a block before its replicas were reported

## Problem

With the message timing of 0960, `BlockRecoveryTest.takesTheLongestReplicaAndClosesWithTheMinimumCount` found a recovered block listed
with one of its two replicas.

## Cause

The result of an order and the report of its replica use different connections, and recovery waited only for the result.

## Fix

Recovery waits up to 1 s for the minimum count of reports. Without them it closes the block as before, because the replicas are saved.

## Checks

That test passes unchanged.

## Cost

A recovery can take one report longer.
