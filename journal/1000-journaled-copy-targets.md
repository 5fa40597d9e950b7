# A successor continues a repair while another node is absent

## Problem

From the project's own records ([0704](0704-unreported-copies.md)). A repair that was due at a failover waited for any node that had become
absent after the loss, also through its maintenance window.

## Cause

The successor did not know to which nodes its predecessor had copied, so each unreachable node could hold every missing replica.

## Fix

From feature version 3 on, the active server journals the block and target of each copy before its order, and those of each failed copy
afterwards. A standby awaits exactly those targets. For a witnessed deficit, the bound of 0704 remains only for a node whose reports the
successor lacks or that has a corrupt replica of the block, and until the first complete barrier after a deficit from before finalization.

We rejected comparing report digests at the journaled absence: a node that fails together with the active server has no such record.

## Checks

Both cases of `SuccessorRepairTest.continuesARepairThatBeganBeforeAnotherNodesAbsence` failed before the change.
`awaitsAnUnreachableTargetUntilItReturnsOrIsLost` keeps its counts of orders, and now expects the explanation of an awaited report.

## Cost

One record for each slice of the repair queue that starts copies. We did not measure that with 900 nodes. A lost node gets copies only once
its return is journaled, up to a second later.

## What no fix can cover

A block waits if its copy was ordered to the absent node, or if that node has never reported to the successor. The histories in which the node
has the replica, and in which it has not, give the successor the same records and reports, and P3 forbids the copy in the first.
`RepairProgressTest.repairsALossFromBeforeARestartWhileAnotherNodeIsUnreported` is expected to fail. The same holds for a decommission
beside an unreported node, which may have an untrimmed replica of any block ([0510](0510-unavailable-volumes-and-unheard-nodes.md)).
