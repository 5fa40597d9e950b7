# The shortfall of a draining node dates from its drain

## Problem

Found by an independent tester (a model). A node that began to drain and died after a failover was not repaired during another node's
maintenance. A regression of 0704.

## Cause

The shortfall for a leaving node counted as older than every absence.

## Fix

`UnreportedCopies` records the period in which each drain began, and gives it to the loss.

## Checks

`SuccessorRepairTest.repairsALostNodeWhoseDrainBeganAfterThePromotion` failed before the change. The reproduction passed (one run).

## Cost

None.
