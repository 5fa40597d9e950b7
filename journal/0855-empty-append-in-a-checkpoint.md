# An empty append from a checkpoint caused a copy

## Problem

From the project's own records (0640): a server that had loaded the open append copied the replica of an unreported holder.

## Cause

It had no note of the reopening, and took the close as proof that only the members had replicas.

## Fix

For a pipeline from before the server's start, a close proves only as many replicas as it has members.

## Checks

`RecoveryEvidenceTest.copiesNoUnreportedReplicaAfterAnEmptyAppendThatIsOpenInACheckpoint` failed before the change.

## Cost

A block that was written on too few members across such a start is repaired only once its deficit is proven.
