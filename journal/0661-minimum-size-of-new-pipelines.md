# The minimum size of a new pipeline

## Problem

From the project's own records (K12): a client that opened a new block on too few nodes got its `hsync` acknowledged.

## Cause

The first member skipped the check for every new block, because HBase's log opens a pipeline of one to each member.

## Fix

Only a request in HBase's form skips it: a pipeline size of 1 with `dropBehind`, as in each copy of its `FanOutOneBlockAsyncDFSOutputHelper`
that we read. No node can check that client, which counts the acks itself. A client that imitates the form can still weaken its own file.

## Checks

`PipelineWriteTest.refusesNewBlockBelowMinimumReplicaCount` failed before the change. The case of `StalledDiskTest` that stands for HBase
now sends HBase's form.

## Cost

None.
