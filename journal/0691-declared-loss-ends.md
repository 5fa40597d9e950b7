# A declared loss ends when the block returns

## Problem

An independent tester (a model) found it (`maintenance/declared-loss-outlasts-return`). The only holder of blocks that had once been
declared lost, and had returned, became `DECOMMISSIONED`.

## Cause

Only a new version of a block cleared its durable flag.

## Fix

The scan collects flagged blocks that have a current replica, and the active server journals the withdrawal, for 50,000 blocks a record at
most. The scan does not run in safe mode, so a block that returns and is lost again within one keeps its flag.

## Checks

`ServiceStateTest.declaredLossEndsWhenTheBlockReturns` failed before the change. The original reproduction no longer shows the bug.

## Cost

A new record, so the fix needs feature version 3. Older flags are withdrawn after the finalization.
