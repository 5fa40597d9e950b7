# The barrier is requested at the promotion

## Problem

An independent tester (a model) found it (`repair/dead-node-pauses-decommission`). One dead node paused every decommission, with no
failover.

## Cause

The barrier was requested at the epoch's first repair, so a node that had died since the election never answered.

## Fix

It is requested once the epoch's first journal round has finished.

## Checks

`SuccessorRepairTest.drainsWhileANodeThatDiedAfterThePromotionIsAbsent` failed before the change. The original reproduction no longer shows
the bug.

## Cost

Every promotion exchanges messages with every storage node, which 0201 avoided. We did not measure that with 900 nodes.
