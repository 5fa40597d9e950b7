# A hung journal disk is visible

## Problem

An independent tester (a model) found it (`calls/hung-journal-disk-is-invisible`). The node showed as voting and ready, and `wait-healthy`
succeeded.

## Cause

Its event loop answers while its writer thread is blocked.

## Fix

After 10 s without the end of a write, the node logs a warning, is not ready, and shows as `STALLED`, which raises the existing alert.
Elections ignore that state. The record of [0697](0697-journal-lag.md) exposes the disk to `wait-healthy` sooner, and on an idle cluster.

## Checks

`StatusTest.showsAJournalNodeAsStalledUntilItsWriteEnds` fails if the node does not report the stall. The original
reproduction no longer shows the bug.

## Cost

None measured.
