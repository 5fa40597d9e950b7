# A disk that died in a power loss kept its rack's timeout

## Problem

An independent tester (a model) found that it was repaired after 60 minutes instead of 10 (`repair/dead-disk-keeps-rack-timeout`).

## Cause

Only the volume's own report ended its correlated absence.

## Fix

Once another volume of the node is present, the short timeout applies, from the start of the node's process. Counting from the
start of the absence would give a disk that is mounted late no time at all.

## Checks

`RosterMonitorTest.volumeThatIsMissingWhenItsRackReturnsGetsTheShorterTimeout` fails without the fix. `ScriptedNode` now sends its
uptime, as every released node does. The reproduction passes.

## Cost

None.
