# Repair never left a partitioned rack

## Problem

An independent tester (a model) found it in the code. In the simulator, with a rack of 15 cut off from the other storage nodes, one of two
repairs was unfinished after 400 s.

## Cause

Failures counted against single targets for 30 s ([0803](0803-repair-never-left-failing-target.md)), so the first had expired before the
last node of the rack was tried.

## Fix

After consecutive failures at two of its nodes, a rack is judged like one target.

## Checks

Both cases of `RepairProgressTest.avoidsAWholeRackThatIsPartitioned` failed before the change.

## Cost

Two failing nodes can send copies to a worse rack for 30 s. They are moved later.
