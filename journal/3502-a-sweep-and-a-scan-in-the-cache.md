# A sweep and a scan in the processor's cache

The method is that of [3501](3501-less-work-for-the-compilers.md). Costs are core-seconds on 32 shared processors, from `/proc` or from a sampling profiler.

## The sweep ran twice at 300 million blocks

A batch was swept once a chunk had waited for 2 s. At that size only a third to a half of the replicas had arrived. That sweep took 3.2–4.0 s, nearly as long as a whole one, and its threads are those that receive reports.
A second sweep of 1.8–2.8 s followed. The delay is now 30 ns for each slot if that is longer, and one sweep takes 1.8–2.6 s. Safe mode ends about 3 s earlier.

**The cost:** if nodes keep arriving less than 200 ms apart, the first ones' blocks become readable after up to 9 s at that size, and 2.9 s at 95 million blocks, instead of 2 s.

## The sweep's hashes exceeded the cache

Each thread looked up every replica in 4 MB of hashes and words, which is 96 MB for 24 threads. It now partitions a range's replicas into buckets of 16,384 slots, and works on one at a time.
One rule for each bucket replaces the separate code for sparse batches.

| At 300 million blocks | Before | After |
| --- | --- | --- |
| Comparing hashes | 13.7 | 1.1 |
| Looking up each group's chunk, and recording the group | 8.7 | 2.0 |
| Partitioning | | 7.7, before the staging below |
| All report threads until the first write, with the single sweep | 62–69 | 43 |
| The same at 95 million blocks, where the sweep ran once before too | 15.6–18 | 13–15.6 |

**Wrong guess.** We expected partitioning to cost 1.5 ns a replica, and it took 8.7: writes to 16 lists waited for each cache miss in turn. Entries now pass through 1 kB of staging for each bucket, which saved 3–6 core-seconds.

Not changed: copying each group to its range's page takes 8 core-seconds at that size, because the number of groups is the product of volumes and ranges.

## The scan paid a call for each field

`RowTable`'s accessors are not inlined ([1920](1920-cold-code-in-a-restart.md)), and the holder digest had added to the fields that the scan reads. `ScannedSlot` reads a row and its inline replicas directly.
A restart's scans took 14 core-seconds at 95 million blocks and 28 at 300 million, and now take 3.7 and 10.6. Most of the rest is C1 code, in which the threads share their counters.

The first scan of a table of over 10 million slots now waits up to 5 s after safe mode or a promotion instead of 3 s, which leaves more of the backlog undisturbed. It is a fixed time, because the stated repair time has only 10 s of slack.

## A status call classified every node

It took a fifth of the apply thread during a restart with 3,000 nodes, where the benchmark polls four times a second. Nodes are now classified only if the caller lists them. That was 40% of such a call.

## Tried: another encoding of the checkpoint

Decompression is 70% of the load's 11 core-seconds. For 24 chunks of each table, the stored share and the milliseconds to decompress 2 MiB:

| | Blocks | Inodes |
| --- | --- | --- |
| zstd level 1, as today | 0.39; 1.9–2.3 | 0.43; 1.9 |
| Level -1 | 0.43; 1.7 | 0.50; 1.6 |
| Bytes transposed, level 1 | 0.34; 1.4 | 0.36; 1.7 |
| Bytes transposed, level -1 | 0.37; 0.8 | 0.49; 1.2 |

The times leave out transposing back, which we estimate at 0.8 ms. No row gains enough for a new format.

## Tried: heartbeats on four threads

A node reports only after its first heartbeat, and one cold thread needs a millisecond for each node. Commit 1110f0a7 has four, which decide under one monitor.

| | One thread | Four |
| --- | --- | --- |
| 95 million blocks: half of the nodes reconnected; their reports sent, s | 1.6–1.8; 2.1 | 1.2; 2.1–2.2 |
| 300 million | 2.5–2.8; 5.4–5.7 | 1.8; 5.0 |
| Heartbeat p99, ms | 24–35, and 46–79 | 72–112, and 83–99 |

The reports then wait for processors instead, and the wait moves from the handshake to the first heartbeat. The next commit removes it. It may gain where the server has processors to spare.
