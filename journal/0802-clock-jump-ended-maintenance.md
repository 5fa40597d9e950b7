# A clock jump ended a maintenance window

## Problem

An independent tester (a model) found that a jump of the active server's wall clock ended a window, and the rack was copied
(`maintenance/clock-jump-ends-maintenance`).

## Cause

The window's end was a wall time, compared with the wall clock at every check.

## Fix

The active server converts the end to the roster clock once, when it applies the record. At version 3 it journals the result at
its next check, and the roster clock every second of a window, so a successor needs no wall clock.

## Checks

`MaintenanceTest.windowIgnoresAJumpOfTheWallClock` and `windowOutlastsARestartWithAWrongWallClock` fail without the fix. The
reproduction passes.

## Cost

A new field in the record and the checkpoint. A window no longer runs while there is no active server, or in a mass absence. A
successor still converts with its own wall clock before finalization, and after a failover in a window's first second.
