# A successor waits for a node that may hold its predecessor's copy

## Problem

From the project's own records (K19). After 5 s, a successor copied a block although an unreachable node already held the predecessor's
copy.

## Cause

The barrier's timeout ended all waiting ([0201](0201-a-barrier-before-repair.md)).

## Fix

Each node that has not answered counts as the possible holder of one missing replica, until it answers or is declared lost. Applied to every
shortfall, that would let a rack in maintenance stop all repair after a failover. So `UnreportedCopies` applies it only to a shortfall that
arose before the promotion, and before the node's absence was journaled. No copy goes to an absent node before its return is journaled.

The simulator did not check further copies of a block that had once needed repair. It now fails a run in which a later epoch copies an
undamaged block that has had its target since an earlier one. The black-box checker had no such excuse.

## Checks

`SuccessorRepairTest.awaitsAnUnreachableTargetUntilItReturnsOrIsLost` failed before the change.

## Cost

If a node is unreachable at a failover, the repairs that were outstanding can wait for its absence timeout or maintenance window, also for
blocks with one replica. `declare-lost` ends that. While a node is absent, the server uses up to 4 more bytes for each block.
