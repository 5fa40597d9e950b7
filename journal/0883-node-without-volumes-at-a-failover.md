# A node without a working volume holds no repair

## Problem

Found by an independent tester (a model). A failover delayed the repair of a node whose volumes had all failed by 10 minutes.

## Cause

The node cannot save the new epoch, so it never answers the barrier, and stayed a possible target of earlier copies (0704).

## Fix

A node whose volumes are all lost or announced as failed is no possible target.

## Checks

`SuccessorRepairTest.awaitsNoAnswerFromANodeWhoseVolumesHaveAllFailed` failed before the change. The reproduction passed (one run).

## Cost

None.
