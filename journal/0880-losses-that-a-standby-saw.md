# A loss that a standby saw does not wait for an earlier absence

## Problem

Found by an independent tester (a model). With one node in maintenance, a failover stopped the repair of another node's failed volume
until the window's end. A regression of 0704.

## Cause

`UnreportedCopies` gave an unknown time to every reported loss from a node that had not answered the barrier. No node answers a standby.

## Fix

A standby dates a loss when it sees it. An active server dates one that precedes the node's answer just before its promotion.
Another server's trim keeps the unknown time.

## Checks

`SuccessorRepairTest.repairsAVolumeThatFailedAfterAnotherNodesAbsence` failed before the change. The reproduction passed (one run).

## Cost

A standby that learns of a loss only after the copy's target has become absent can repeat that copy once promoted.
