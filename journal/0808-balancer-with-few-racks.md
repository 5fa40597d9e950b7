# The balancer stopped early with fewer racks than replicas

## Problem

An independent tester (a model) found that two equal racks ended at 2 : 1 (`repair/balancer-stops-early-with-two-racks`).

## Cause

The planner skipped every other rack that had a replica.

## Fix

A replica may move to a rack that has fewer replicas of the block than its own.

## Checks

`BalancerTest.movesTheSecondReplicaOfARackToARackWithOne` fails without the fix. The reproduction passes.

## Cost

None.
