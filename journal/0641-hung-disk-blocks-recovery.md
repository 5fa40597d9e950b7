# A hung disk blocked recovery and truncate for two minutes

## Problem

An independent tester (a model) found this with a frozen file system (`datapath/hung-disk-blocks-recovery-and-truncate`).

## Cause

The node answered an order only when its disk call returned.

## Fix

Fence, finalize and prefix copy orders are answered with `VOLUME_UNAVAILABLE` when their volume times out.

## Checks

`OrderTest.answersARecoveryOrderWhenItsDiskCallStalls` fails without the change. In the reproduction both calls take 10 s, the
disk timeout.

## Cost

None.
