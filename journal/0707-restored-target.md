# Restoring a lowered target copies no unreported replica

## Problem

An independent tester (a model) found it (`repair/restored-target-copies-unreported-replica`). `setrep 2` and `setrep 3` copied every block
of a node that had not reported.

## Cause

The server took the whole raise for a witnessed deficit, although the lowering had deleted nothing.

## Fix

A block's row keeps the highest replication from which it was lowered. Up to that number, a raise allows for a replica on each unaccounted
node. Our first version kept this in memory, and the check of [0704](0704-unreported-copies.md) then found the same needless copy after a
restart (seed 69002381).

## Checks

`RepairGateTest.copiesNothingForALoweredAndRestoredTargetWhileARackIsUnreported` and
`copiesNothingForATargetThatWasLoweredBeforeACheckpointAndRestored` failed before the change. The original reproduction no longer shows the
bug.

## Cost

It uses four spare bytes of the row, and covers only targets that are lowered at feature version 3. Raising such a block's target waits for
unreported nodes.
