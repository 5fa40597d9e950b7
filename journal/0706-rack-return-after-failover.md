# The hold for a returning rack outlasts a failover

## Problem

An independent tester (a model) found it (`repair/rack-return-hold-lost-at-failover`). A successor copied the replicas of a node that was
still starting to the first returned node of its rack.

## Cause

The hold belonged to one epoch.

## Fix

A new active server starts the hold for every rack that has both lost and other nodes. Tracking returns on the standby would not have
covered a restart.

## Checks

`NeedlessCopyTest.ordersNoCopyWhileALostRackReturnsNodeByNode` failed with a failover before the change. The original reproduction no longer
shows the bug.

## Cost

While a node is lost, moves for the rack rule start only `membership.absence-timeout` after each promotion. Repair is not delayed.
