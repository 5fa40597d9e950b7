# `balancer status` counts the moves that were active at a failover

## Problem

From the project's own records (K16, [0701](0701-committed-status.md)). The successor did not know those moves, so it never counted them,
and could trim another replica than the planned one.

## Fix

From feature version 3 on, the balancer's record lists the planned and unfinished moves together with the count. A successor follows them
once both nodes have answered its barrier.

## Checks

`BalancerTest.countsTheMovesThatWereActiveAtAFailover` was expected to fail, and passes.

## Cost

Up to two records with 1,000 moves each in a round of 500 ms.
