# An open replica stayed corrupt after a transient read error

## Problem

About one simulator seed in 1,000 ended with "waited for every lease to end". Since 0633, recovery waits for a corrupt replica
that may be the longest.

## Cause

Reinstatement required two headers, but a replica that was never synced has one. It also requires the length in the corrupt name,
and a power loss could drop the unsynced part of that.

## Fix

The initial header is enough if the other slot is blank. An open replica is synced before it is marked corrupt.

The simulated operator gave up any corrupt replica of a block that had suffered any damage, which could hide this bug. It now acts
only if the single corrupt file is on the node where a fault changed a byte.

## Checks

The three cases of `ReplicaReinstaterTest.reinstatesOpenReplicaWithUnsyncedBytesAfterReadError` failed before the change. The
reported seeds were from an older workload and were not replayed. Of 3,000 new seeds none stalled.

## Cost

One sync when an open replica is found corrupt.
