# An old disk shortened the read of a Go append

## Problem

The extended simulator found it (0649): a reader of an open file got 1,091 bytes after 1,447 were synced.

## Cause

As in 0635. The old disk's replica is finalized under the committed stamp, so its node answered as if it had stayed in the pipeline.

## Fix

A replica that is finalized at the recorded length counts as a stored one, like that of a restarted member. A member that has stayed in
its pipeline outranks it. Otherwise two answers are needed.

## Checks

`OpenBlockLocatorTest.skipsOldDiskFromBeforeAppendWithoutNewStamp` failed before the change. The simulator cannot run that class, so its
reader now follows the same rule. It was not run on real processes.

## Cost

In that state an open waits 5 s for a silent member, and fails while only one of several members answers.
