# Go read up to 511 unacknowledged bytes

## Problem

An independent tester (a model) found that Go read 400 bytes of a file that recovery then closed at 100. After a truncate and an
append, the same cause mixed two versions of a file.

## Cause

A node sent whole chunks, and Go returns every byte that it gets.

## Fix

For Go the range ends where requested, with a checksum computed from the verified chunk.

## Checks

`PipelineRecoveryTest.sendsGoNoBytesBeyondItsRangeThatARecoveryCouldDrop` failed before the change.

## Cost

None measured.
