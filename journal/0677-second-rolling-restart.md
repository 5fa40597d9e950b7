# A writer in a second rolling restart

## Problem

An independent tester (a model) found (`operator/second-rolling-restart-fails-writer`) that a long-lived writer on three nodes failed in the
second round of restarts.

## Cause

Placement takes the last excluded node for the one that has just failed, but a repeated name kept its first position.

## Fix

It keeps its last.

## Checks

`BlockLocationsTest.keepsRepeatedlyExcludedNodeAtItsLastPosition` fails without the change. The reproduction now ends early, because
`wait-healthy` refuses a short pipeline. In a copy that restarts the nodes regardless, the writer survives both rounds.

## Cost

None.
