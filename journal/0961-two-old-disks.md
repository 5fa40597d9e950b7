# Two old disks shortened a read or a recovery

## Problem

From the project's own records (0668, 0851, 0860): an open file read short if two restarted members had equally old disks, and empty if
they had lost the replica while the third was down. An independent tester (a model) suspected that a refused connection could hide a
running member, and once saw "Attempted to read past end of file" in a power loss.

A new test showed that recovery had the same gap: two disks from before a Go append closed 1,400 synced bytes at 700.

## Cause

The rules allowed for one old disk. They also took the second shortest replica, which after a power loss can be less than the last
member had shown to a reader. That would explain the tester's error, which we did not reproduce with a client.

## Fix

Without a member that has served throughout (0960), every member must answer, and the longest replica counts. If only one member has
that length, a recovery could still drop its tail, and refusing would fail reads after ordinary power losses. So the server first has
that member transfer its replica to the shorter ones (`TailTransfers`). Recovery no longer trusts two unchanged members.

A reader that failed over to a member without the bytes also got a short length. It now carries the server's length. If the server
reached no member, it needs a length that no old disk has.

One case remains: two restarted members are unchanged from before a Go or Rust append, and the third is down or has restarted. Those
clients tell the server nothing at their first byte, so an idle append in a rolling restart, or a crash in its first packet, gives the
same answers as two old disks (`givesNoShortLengthFromTwoDisksThatPredateAnAppend`). The first version refused the crash, and an
independent tester (a model) found closed bytes unreadable (`readsClosedBytesAfterCrashInFirstPacketOfAppend`). A transfer would solve
that half, but may not replace a finalized replica.

## Checks

`OpenBlockLocatorTest.givesNoShortLengthFromTwoEquallyOldDisks` and `showsNoEmptyBlockWhileItsOnlyHolderIsStopped` were expected
failures. `RecoveryEvidenceTest.distrustsTwoOldDisksFromBeforeAnAppendWithoutANewStamp` failed before the change. Three tests that
asserted the old rules were replaced.

## Cost

Once its other members have restarted, an open file is unreadable while one member is stopped, and the recovery of an unused Go or Rust
append waits for that member. An open HBase log is unreadable while a member is stopped, as it was while one was silent. The first open
after a crash can copy the block, also in safe mode.
