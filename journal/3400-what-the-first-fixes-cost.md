# What the first fixes cost

Three alternating runs of the previous release, 598b69a9, and of e95a48aa, on a virtual machine with 32 AMD EPYC processors and 128 GiB. No run was rejected.
All six exited with 0, and none had a failed operation, a timeout, a wrong answer, a violation, a copy order or a needless order.
**A cold restart replays its log in 1.6–1.9 s instead of 0.7–1.2 s. Its longest write is 6.1–6.9 s against 5.7–6.2 s, and its longest read 5.8–7.3 s against 4.8–5.6 s.**
A kill shows no cost. e95a48aa also has the speed-ups of 6dd30a27, so no difference is the fixes' alone.

## Method

```sh
bin/keelfs-bench dataset --blocks 95000000 --server-cores 0    # once for each commit, before the runs
bin/keelfs-bench outage --blocks 95000000 --server-cores 0 --warm-up 20 --interval 12 --client generated,java \
  --fault cold-restart,kill
```

- e95a48aa is 598b69a9, then 6dd30a27, then 58 commits, most of them bug fixes. 598b69a9 ran first in each pair. There were no warm-up runs.
- Each commit runs its own benchmark on its own dataset, with the same seed. The dataset of e95a48aa has [holder digests](3000-holder-digests.md).
- A run's two faults follow each other on one cluster, once each. A row lasts 12 s after its fault. No server has a spare process, unlike in [2780](2780-final-figures-at-full-scale.md).
- The benchmark added 18,265–18,289 edit records to the backlog for both commits.

| | 598b69a9 | e95a48aa |
| --- | --- | --- |
| Duration of each run, s | 365, 303, 298 | 356, 307, 309 |
| Core-seconds of each run, all processes | 4,953, 4,493, 4,458 | 4,992, 4,657, 4,607 |
| Core-seconds that the host withheld | 63, 47, 20 | 67, 13, **132** |
| Compiling and building the dataset, s | 160 | 135 |

## Outages

The longest write; the longest read, in seconds. The resident size is the active server's peak. The last column is the load's longest write after the row, while the benchmark restores the standby.

| Fault | Commit | Run | `generated` | `java` | Heartbeat p99, ms | Resident, GB | Write afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cold-restart` | 598b69a9 | 1 | 5.652; 4.809 | 4.973; 3.472 | 42 | 10.66 | 1.43 |
| `cold-restart` | 598b69a9 | 2 | 6.201; 5.624 | 5.150; 3.947 | 53 | 10.69 | 1.34 |
| `cold-restart` | 598b69a9 | 3 | 6.197; 5.267 | 5.202; 3.679 | 63 | 10.62 | 1.23 |
| `cold-restart` | e95a48aa | 1 | 6.754; 5.923 | 5.402; 4.251 | 27 | 10.64 | 1.27 |
| `cold-restart` | e95a48aa | 2 | 6.058; 5.812 | 5.191; 3.996 | 24 | 10.74 | 1.07 |
| `cold-restart` | e95a48aa | 3 | 6.930; 7.311 | 5.896; 4.595 | 32 | 10.62 | 1.66 |
| `kill` | 598b69a9 | 1 | 0.382; 0.289 | 0.190; 0.061 | 42 | 10.65 | 1.75 |
| `kill` | 598b69a9 | 2 | 0.275; 0.258 | 0.117; 0.066 | 40 | 10.66 | 1.31 |
| `kill` | 598b69a9 | 3 | 0.280; 0.152 | 0.106; 0.060 | 50 | 10.81 | 1.43 |
| `kill` | e95a48aa | 1 | 0.323; 0.303 | 0.158; 0.048 | 2.3 | 10.85 | 1.17 |
| `kill` | e95a48aa | 2 | 0.140; 0.140 | 0.104; 0.033 | 2.9 | 10.87 | 1.37 |
| `kill` | e95a48aa | 3 | 0.148; 0.111 | 0.094; 0.048 | 3.0 | 10.75 | 1.31 |

## The cold restart's timeline

Seconds from the start of the process, in the order of the runs. The kill came 0.05–0.10 s before it.

| | 598b69a9 | e95a48aa |
| --- | --- | --- |
| JVM started | 0.61, 0.65, 0.64 | 0.54, 0.53, 0.53 |
| Blocks loaded | 1.41, 1.58, 1.51 | 1.48, 1.61, 1.77 |
| Checkpoint loaded | 2.31, 2.48, 2.40 | 2.38, 2.24, 2.38 |
| Log replayed | 3.03, 3.72, 3.39 | 3.95, 3.80, 4.29 |
| Coverage reached | 3.29, 3.72, 3.39 | 3.96, 3.80, 4.29 |
| Safe mode ended | 3.49, 3.72, 3.50 | 3.96, 3.80, 4.29 |
| First write | 3.52, 3.78, 3.50 | 4.04, 3.86, 4.39 |
| **From the checkpoint to the end of the replay** | 0.72, 1.25, 0.99 | 1.58, 1.56, 1.91 |

The server's core-seconds until the benchmark saw it writable:

| | All threads | The reports' network threads | The parallel pool | C2 | C1 | RPC |
| --- | --- | --- | --- | --- | --- | --- |
| 598b69a9 | 56.3, 59.7, 57.7 | 15.8, 17.4, 17.0 | 14.5, 15.6, 14.9 | 11.0, 11.5, 11.0 | 3.6, 3.8, 3.6 | 4.1, 3.7, 3.8 |
| e95a48aa | 61.7, 62.5, 61.3 | 17.7, 17.5, 17.6 | 14.7, 14.4, 15.3 | 12.7, 12.6, 12.4 | 4.2, 4.3, 4.2 | 3.6, 4.3, 2.2 |

## What the runs show

- **The replay is slower in each pair, by 0.3–0.9 s, and the ranges do not overlap.** That includes the second pair, in which the host withheld less from e95a48aa.
  9b803cfb, which has the speed-ups and none of these fixes, took 0.8–1.2 s on another machine (2780). That points to the fixes, but the cause was not traced.
- The first write is 0.1–0.9 s later, and the server uses 3–5 core-seconds more until then. The checkpoint is loaded no later than before.
- **The cold restart's longest read is longer in each pair, for both clients.** The medians of `generated` are 5.92 s against 5.27 s.
- Its longest write is probably longer too, but by an uncertain amount. The medians of `generated` are 6.75 s against 6.20 s, a difference as large as the range of 598b69a9.
  The slowest run of e95a48aa lost the most processor time to the host, and its least disturbed run had 6.06 s. Both commits miss the targets of 4 s for writes and 3.5 s for reads.
- A kill's longest write is shorter in each pair, 0.14–0.32 s against 0.28–0.38 s, with overlapping ranges. Two runs of e95a48aa meet the target of 0.2 s, and none of 598b69a9.
- The heartbeat p99 is lower: 2.3–3.0 ms against 40–50 ms in a kill, and 24–32 ms against 42–63 ms in a restart, which still misses its target of 20 ms.
  2780 had such figures before the fixes, so this is the gain of [2620](2620-spreading-the-barriers-heartbeats.md).
- The resident size is 10.6–10.9 GB against 10.6–10.8 GB. The writes while the standby starts again do not differ beyond the runs.
- A whole run takes 1–4% more processor time in each pair. The second and third runs of e95a48aa also last 1–4% longer, under a load of fixed rate, so this is no measure of a call's cost.

## What they do not show

- The cost of the fixes alone, or of any one fix. 6dd30a27 was not run, and its speed-ups can hide a cost.
- Commits after e95a48aa.
- Throughput, latency without a fault, the data path, S3, snapshots and repair; the other faults and clients; a spare process; separate machines; an upgraded cluster's data.
- When the host withheld its time. Only each run's total is known, and the logs were not kept.
