# The replica trash and a slow clock

## Problem

An independent tester (a model) found (`clock-jump-purges-replica-trash`) that replicas deleted while the clock was behind left the trash as
soon as it was corrected.

## Cause

An entry was dated by the wall clock alone.

## Fix

Its date is at least the start time plus the monotonic uptime, which also bounds the time by which entries expire.

## Checks

`VolumeFaultTest.keepsTrashThatWasAddedWhileTheClockWasBehind` fails without the change. The reproduction keeps all three replicas.

## Cost

None.
