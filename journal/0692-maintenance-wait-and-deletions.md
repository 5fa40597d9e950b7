# `maintenance wait` counts no replica that may be deleted

## Problem

An independent tester (a model) found it (`maintenance/maintenance-wait-counts-deleted-replica`). The command succeeded, and a paused node
then deleted the replicas on which it had relied.

## Cause

That of [0690](0690-pending-deletions.md).

## Fix

The check takes pending deletions, and every node that has not answered the barrier, for absent. The command names up to three files.

## Checks

`PendingDeletionTest.survivorInMaintenanceIsNotRedundant` failed before the change, with and without a failover. The original reproduction
no longer shows the bug.

## Cost

As in 0690.
