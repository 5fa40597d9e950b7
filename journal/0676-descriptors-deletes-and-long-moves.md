# Descriptors, repeated deletes and long moves

## Problem

From the project's own records (K34): a node without free descriptors halted or spun on `accept`, deletes for a timed-out volume were
repeated without end, and the move of a large replica could outlast an append's setup.

## Cause

A failure to create a socket escaped on an event loop, and a failed `accept` was retried at once. Deletes were ordered for any responsive
node. The move sent the client nothing.

## Fix

The connection fails like a refused one, and a listener pauses for 250 ms. An obsolete, stale or corrupt replica's deletion is ordered only
while its volume reports. The move reports its progress, which sends the keepalives of [0663](0663-append-on-a-corrupt-replica.md) and shows
that the disk has not stalled.

## Checks

Without the changes, `NettyNetworkTest.failsAConnectionAndAcceptsAgainAfterDescriptorsRanOut` halts its JVM, and
`FullVolumeAppendTest.reportsProgressWhileItMovesTheReplica` and the two deletion tests of `VolumeOutageTest` fail. No test measures the
pause of `accept`, and no replica of several GiB was moved.

## Cost

None.
