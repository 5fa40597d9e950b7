# A successor learns of running copies

## Problem

An independent tester (a model) found it (`repair/copies-of-hung-server-are-repeated`). The successor of a paused server ordered 19 to 25
copies for 8 replicas.

## Cause

A node answered the barrier without naming its incoming copies.

## Fix

The answer lists them, once the node has saved the new epoch. The successor awaits each like a copy whose result is lost.

## Checks

`SuccessorRepairTest.awaitsTheRunningCopiesOfAHungPredecessor` failed before the change. The original reproduction no longer shows the bug.

## Cost

Each node sends one early heartbeat at a promotion. The fix needs upgraded storage nodes, but no finalization.
