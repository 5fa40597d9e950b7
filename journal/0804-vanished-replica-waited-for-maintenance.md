# A vanished replica waited for an unrelated maintenance

## Problem

An independent tester (a model) found that replicas that a node no longer had were not repaired for as long as another node was
unreported (`repair/missing-replica-waits-for-maintenance`).

## Cause

Every reported removal was taken for a trim, which leaves only the proven deficit.

## Fix

On the active server a removal is a witnessed loss once the node has reported and answered the barrier, unless that answer lists
the block as being deleted. The server knows the survivors of its own trims, so those need no exception.

## Checks

`RepairProgressTest.repairsAVanishedReplicaWhileAnUnreportedNodeIsInMaintenance` fails without the fix. The reproduction passes.

## Cost

None. A standby still cannot tell a removal from a trim, so after a failover the unfinished copies wait for the unreported node.
