# A planned failover repeats no copy that is being synced

## Problem

An independent tester (a model) found it (`repair/planned-failover-repeats-copies`). There were 16 orders for 8 replicas.

## Cause

A copy that is writing its last piece cannot be cancelled, and the barrier did not name it.

## Fix

That of [0702](0702-running-copies.md).

Black-box run 26 copied a block that had its three replicas (K18, [0520](0520-black-box-check-of-the-final-code.md)). This bug, 0702 and
[0704](0704-unreported-copies.md) can each cause that. We did not have that run's logs, so we do not know whether one of them did.

## Checks

`SuccessorRepairTest.awaitsACopyThatIsWritingItsLastPiece` failed before the change. The original reproduction no longer shows the bug.

## Cost

As in 0702.
