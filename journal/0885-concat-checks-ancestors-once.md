# A concat checks its ancestors once

## Problem

Found by an independent tester (a model). A concat of 1,000 files below 990 directories with 28 ACL entries took 18 s and caused failovers.

## Cause

Access to each ancestor was checked for each source, in one task.

## Fix

A source in the target's directory is resolved without access checks of the ancestors, which the target has passed.

## Checks

The reproduction passed (one run, 349 ms). `ConcatCallsTest.checksAccessToTheAncestorsOnceForAllSources` fails without the change.

## Cost

None.
