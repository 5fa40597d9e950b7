# Cached replica bytes after a failed writeback

## Problem

From the project's own records (K14): after a failed sync and a restart of the process or volume, a node counted bytes that only its page
cache held. Recovery could finalize them.

## Cause

Linux marks such pages clean. The scan's sync then succeeded without writing them.

## Fix

The scan and the reinstatement of an open replica write its header page, and all data and checksums after the last proven sync, again before
they sync. Truncating at the failure would not do, because the process can die first.

## Checks

`SimulatedDisk.dropDirtyPages` models the kernel. `ReplicaCrashTest.savesCachedBytesThatFailedWritebackLeftBeforeRestart` failed before the
change. No real device error was injected.

## Cost

The scan rewrites the unsynced tail of each open replica.
