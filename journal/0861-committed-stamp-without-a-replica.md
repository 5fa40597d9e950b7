# Recovery dropped a block whose stamp no member had

## Problem

The simulator found it (seed 8700304): a Rust writer's block closed at 0 of 834 acknowledged bytes.

## Cause

0644 exempts a new block with no reported replica. The writer committed a stamp after a failed setup, and recovery ignored the
member's replica with the older stamp.

## Fix

Where recovery would drop a new block of a writer other than Java, it finalizes the members' longest older replica instead.

## Checks

`RecoveryEvidenceTest.keepsTheBytesOfANewBlockWhoseCommittedStampNoMemberHas` failed before the change. It was not run on processes.

## Cost

None.
