# A restore emptied a file that was open at the backup

## Problem

An independent tester (a model) found that such a file closed at 0 bytes, and its replicas were deleted, if its block had moved
since (`operator/restore-loses-file-open-at-backup`).

## Cause

Recovery asked only the members in the backup, and ignored the recorded length when all of them answered.

## Fix

Recovery also fences reported, finalized replicas that reach the committed stamp and the recorded length. It drops a block from
before a restore only when every volume is accounted for. The rule of 0633 applies too.

## Checks

`RecoveryEvidenceTest.recoversABlockThatWasFinalizedAndMovedOffItsMembers` fails with the old rule. The reproduction passes. The
wait for unreported volumes has no test.

## Cost

After a restore, a file whose open block seems empty stays open while a node is awaited.
