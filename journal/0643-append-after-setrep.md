# Append and truncate failed after a raise of the replication

## Problem

An independent tester (a model) found a plain `IOException` while repair had not yet made the second replica
(`reports/append-fails-after-setrep`).

## Cause

The refusal was retryable for only 5 s.

## Fix

It is retryable while the block has a replica, and the cluster has enough writable nodes.

## Checks

`BlockRecoveryTest.refusesChangesRetryablyUntilRepairReachesARaisedMinimumCount` fails without the change. The reproduction
passes.

## Cost

Java waits for the repair. Go and Rust do not retry, so they get the retryable error after 5 s.
