# A server that started after a volume failed did not repair it

## Problem

An independent tester (a model) found that such a server held the volume's blocks for the absence timeout
(`repair/failed-volume-unrepaired-after-restart`).

## Cause

The failed volume counted as unreported, and so as a possible holder of any block. The regression test showed the same mistake in
the audit of awaited pipeline members.

## Fix

Repair does not wait for a volume that its node's current report stream has announced as failed.

We did not journal the loss instead. A failed volume can return within seconds, and a journaled loss would let block recovery
close a block without it.

## Checks

`RepairProgressTest.repairsAVolumeThatFailedBeforeTheServerStarted` fails without the fix. The reproduction passes.

## Cost

None.
