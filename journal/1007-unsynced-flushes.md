# With unsynced flushes, a power loss left files open for ever

## Problem

The simulator had stopped covering `transfer.sync-on-flush = false` ([0890](0890-review-of-changed-tests.md)). With the new
`--sync-on-flush false`, 10 of 500 seeds ended with a recovery that waited for bytes which a power loss had taken.

## Cause

[0633](0633-recovery-discards-synced-block.md) never closes a block below its recorded length. The first `hflush` of a block records a length too.

## Fix

With that setting on the metadata server, recovery ignores the recorded length if two members, or the only one, have answered from their
own disks. It still keeps an append's earlier length, and the recorded one after a restore.

## Checks

Both cases of `UnsyncedFlushTest.closesAtTheSyncedLengthAfterAPowerLoss` failed before the change. Seeds 0 to 399 pass, and `SimulationTest` runs 100.

## Cost

With that setting, old disks on all members of a block close it short without an operator.

## The simulated operator

It gave up an injected corrupt replica whenever the server named it. It now acts only if the disks show that this replica is longer than the
only other one, and the report counts such seeds. Without any operator, 3,000 default seeds had no such case, and 500 unsynced ones had one
blocked by a corrupt replica. That wait cannot end by itself: a transient error beside an old disk gives the server the same answers, and
closing then loses saved bytes.
