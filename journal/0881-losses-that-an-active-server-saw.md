# An active server keeps the history of losses

## Problem

Found by an independent tester (a model). With one node in maintenance, a failover and a failback stopped the repair of a lost node.
A regression of 0704.

## Cause

An active server began no period at an absence, and recorded no loss once every node had answered.

## Fix

It begins a period unless it still has possible targets, and records losses while a node is absent.

## Checks

The test of 0880 with two failovers failed before the change. The reproduction passed (one run).

## Cost

The active server also uses up to 4 bytes for each block while a node is absent.
