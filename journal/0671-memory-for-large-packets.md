# Memory for large packets

## Problem

An independent tester (a model) found (`datapath/large-packets-exhaust-direct-memory`) that 512 idle streams with 2 MiB packets put a node
out of direct memory.

## Cause

Each stream kept a buffer of its largest packet, outside any budget.

## Fix

A large packet leases native memory, and frees it before the next packet is read. Leases wait for a budget of 512 MiB. Members with
different numbers of successors have separate budgets, because a shared one would let nodes wait for each other. A sender that stalls inside
a packet is disconnected once others wait. Writing a packet in pieces was rejected: a partly written one makes the replica longer than the
client's recovery allows.

## Checks

`PipelineWriteTest.freesLargePacketBufferWhileStreamIsIdle` failed before the change, and
`largePacketWaitsOnlyForMembersWithEqualDownstreamCount` covers the budget. The reproduction serves all 630 streams.

## Cost

One allocation for each packet above 68 KiB.
