# A deleted replica from an old disk shortened a read

## Problem

The simulator found it (seed 8700789): a read that raced with a lease recovery got 655 of 1,484 synced bytes.

## Cause

The rule of 0648 looked only at listed replicas, but a node also answers from one that it has just deleted as stale.

## Fix

The rule covers deleted replicas. The simulator cannot run `MemberLength`, so its reader was changed in the same way.

## Checks

`OpenBlockLocatorTest.skipsDeletedReplicaFromBeforeAppendWithoutNewStamp` failed before the change. It was not run on processes.

## Cost

A read is refused if the only answering member holds a deleted replica of exactly the recorded length. Since
[0960](0960-start-stamps-of-storage-processes.md), that needs a member that has not served throughout the append.
