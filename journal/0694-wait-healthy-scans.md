# `wait-healthy` scans the blocks anew

## Problem

An independent tester (a model) found it (`repair/wait-healthy-ignores-raised-target`). The command succeeded while the copies for a raised
target were running, and the status showed no deficit.

## Cause

It trusted the last scan, which could be a minute old.

## Fix

The command runs `fsck` itself, which also works with older servers. A raised target or a running copy refreshes the status. We did not mark
the counts as outdated at each raise, because clients that keep changing targets would then keep the command waiting.

## Checks

`ServiceStateTest.statusCountsABlockWhoseRaisedTargetCannotBeMet` failed before the change. `StopConditionsTest` covers the new condition.
The original reproduction no longer shows the bug.

## Cost

At least one scan for each `wait-healthy`.
