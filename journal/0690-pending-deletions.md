# A replica whose deletion is ordered does not count

## Problem

An independent tester (a model) found it (`repair/delete-outlives-decommission`). A paused node executed a delete order after the other
holder had become `DECOMMISSIONED`, which left blocks with no replica.

## Cause

The trimmer recorded nothing that the assessment saw, and a successor knew nothing of its predecessor's orders.

## Fix

`PendingDeletions` holds each ordered deletion until the order has ended and the removal is reported, or a later confirmation finds the
replica. A timeout ends nothing. Such a replica counts like one on an absent volume: it causes no copy, and releases no node.

A node now answers the barrier only once it has saved the new epoch, and lists its running deletions. Until it has answered, its replicas
release no draining node. We did not let the node wait for its deletions, because a hung disk would then withhold the answer for good.

## Checks

`PendingDeletionTest.survivorDrainsUntilTheDeletedReplicasAreReplaced` failed before the change, with and without a failover. The original
reproduction no longer shows the bug.

## Cost

A decommission waits for an unreachable node that may delete one of the remaining replicas. Storage nodes of earlier releases answer at once
and list nothing, so the protection across a failover needs upgraded nodes.
