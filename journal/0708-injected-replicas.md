# The benchmark caused copies of its own

## Problem

From the project's own records (K17). Two of three full-scale cold restarts were followed by 8,758 and 2,511 copies
([0560](0560-full-scale-on-separate-machines.md)).

## Cause

A light client closed its file without waiting for its injected replicas. A storage host that is 2 s behind then truthfully denies the third
replica, and the server copies the block.

## Fix

`ReplicaInjector` acknowledges each replica, and the client waits for all three.

## Checks

We ran `throughput --mix ingest` with 228 nodes on two hosts, in a build that delayed one host's injector by 3 s in every 8. It ordered 97
copies before the change and none after it, in one run each. That shows the mechanism. We did not repeat the full-scale runs, so it does not
prove that they had no other cause.

## Cost

A light client's `create` takes one more round trip, and waits while a storage host is frozen. The published figures predate that.
