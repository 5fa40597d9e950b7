# A removed node blocked its rack's maintenance

## Problem

An independent tester (a model) found that `maintenance start --rack` was refused for ever once a node of the rack was
decommissioned (`operator/rack-maintenance-refused-after-removal`).

## Cause

The roster keeps every node, and one node in another state refused the whole request.

## Fix

A rack selects only the nodes to which the action applies, also for `maintenance end` and `decommission cancel`. A node that is
named is still refused. So is the maintenance of a rack with a draining node that is not lost, since it may hold a block's only
replica. `maintenance wait` takes decommissioned nodes for stopped.

## Checks

`MaintenanceTest.rackSelectionSkipsADecommissionedNode` fails without the fix. The reproduction passes.

## Cost

None.
