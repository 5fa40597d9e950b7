# Replica state off the heap

## Problem

Each fourth or stale replica took about 110 bytes in an on-heap map, so 21 million exhausted the 2 GB heap. The replication scan, at a low
priority, locked such slots, and the apply thread spun on those locks.

## Design

| State | Now | Rejected, without a trial |
| --- | --- | --- |
| Replicas beyond the slot's word | The word becomes a handle of a record: 4 bytes for a matching replica, 28 for another, in powers of two | A second array of list heads: open blocks would touch all 380 MB of it |
| Reads of the map | Optimistic; the handle has an allocation counter, and the row is compared before and after | A normal priority for the scan, which can still be preempted |
| Repair queue | One bit for each slot and priority, which the scan updates in place | The former bounded lists needed a new scan for every 32,768 blocks |
| Awaited replicas | Off-heap rows, which a standby now sweeps too | |

Pipelines of open blocks and copies in flight stay on the heap. They are bounded by the open files and by the nodes' windows. The
recently ordered deletions are bounded at about 1.5 million.

In `ReplicaMapTest`, six further replicas of one batch of blocks allocated 15 MB on 1304c9b, and now less than 4 bytes each.

## Full scale

`mass-replication --blocks 95000000 --block-size 131072 --warm-up 20 --hadoop-clients 100`, 32 vCPUs. docs/repair.md has the memory. Latency is
the p99 in ms. In the runs marked *, the host withheld 5 to 6 cores on average.

| Run | Control | First 10 s | Next 10 s | After the restart | Longest write in the restart | `fsck` |
| --- | --- | --- | --- | --- | --- | --- |
| Drain* | 41 | 573 | 596 | 92 | 12.6 s | 3.6 s |
| Drain* | 31 | 750 | 707 | 7.9 | 12.0 s | 2.5 s |
| Drain, all copied | 5.4 | 6.2 | 4.7 | 13 | 11.6 s | 7.6 s |
| Return* | 31 | 845 | 35 | 30 | 13.8 s | 4.7 s |
| Replication 10 | 5.1 | 5.9 | 4.7 | 5.9 | 9.0 s | 1.2 s |

**The last three runs exited with 1.** Each had 359 to 451 opens in the restart with a block that had no location. A reply after a stream's
first may list an unreported block so, and the load's check predated that rule; it has been changed, but those runs were not repeated. The
return also had **10 copy orders**, whose cause the run did not record. We have two guesses: pipelines written short during the report storm,
and trims that relied on a volume whose return was not journaled. The second is now prevented.

**The start of a repair still misses its p99 target** in this benchmark, with a slow start of 3 s and slices of 150 µs. At 900,000 blocks on a
busy machine the p99 went from 18 ms to 34–630 ms. There the synthetic nodes went from 0.8 to 3.9 cores, 56 of them share each control thread, and
one machine had 27,000 sockets in TIME_WAIT. The active server's processor time changed by at most 0.3 cores. So we suspect the harness, but have
no run on separate machines to show it. Repair slices were in 5 of 25 stack samples of the apply thread, so a slice that finds mostly busy
nodes now waits 5 ms, not 1. No change here was measured by itself.
