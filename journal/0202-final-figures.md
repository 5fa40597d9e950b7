# The figures of commit 5b80c52

Every run is listed, in order. `docs/performance.md` has the commands at full scale. Nothing else ran on the machine, except two short builds at idle
priority. "Stolen" is the processor time that the host took away during a whole run.

## Cold restart, 95 million blocks

| JVM | Block table | Checkpoint | Replayed | Safe mode ends | Write outage | Read outage | Heartbeat p99 | Control's p99 | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| 0.81 | 2.82 | 4.99 | 7.64 | 8.32 | 10.17 s | 9.33 s | 10.1 ms | 33 ms | 30 s |
| 0.54 | 1.85 | 3.57 | 5.20 | 6.42 | 7.27 s | 5.71 s | 8.9 ms | 3.6 ms | 2 s |
| 0.68 | 2.20 | 3.77 | 5.98 | 7.12 | 8.04 s | 6.68 s | 9.3 ms | 8.6 ms | 12 s |

Every phase, and the control, varies with the stolen time, so we attribute the spread to the host. The first run still counts, and misses both targets.
Before [0200](0200-the-compile-queue.md) the write outage was 9.6 to 10.7 s; the two series did not alternate.

## Report storm

| Heartbeat p99 after the restart | After the pause | Stolen |
|---|---|---|
| 28.6 ms | 171 ms | 44 s |
| 19.7 ms | 29.6 ms | 6 s |
| 17.6 ms | 40.0 ms | 14 s |

The third run logged its safepoints. After the pause, 17 collections in 6 s stopped the server for 15 to 37 ms each, of which 4 to 15 ms were spent
waiting for threads to reach the safepoint. The heap did not grow. So what remains is the collector on a saturated machine: the clients' backlog of
12 s and all reports arrive together. Answering heartbeats outside the JVM would remove it, but a heartbeat would then no longer show that the server runs.

## Failovers

| Fault | Write outages, s | Stolen |
|---|---|---|
| Killed, first series | 0.44, 0.41, 0.36, 0.41, 0.68, 1.21, 0.57, 0.51, 0.48, 0.52, 0.35, 0.36, 0.39, 0.35, 0.34, 0.34, 0.32, 0.35, 0.35, 0.40 | 505 s |
| Killed | 0.49, 0.44, 0.44, 0.39, 0.36, 0.41, 0.43, 0.55, 0.50, 0.34, 0.49, 0.40, 0.51, 0.45, 0.40, 0.39, 0.35, 0.42, 0.33, 0.30 | 262 s |
| Planned | 0.26, 0.25, 0.12, 0.13, 0.12, 0.15, 0.13, 0.15, 0.16, 0.19, 0.05, 0.10, 0.12, 0.07, 0.07, 0.12, 0.14, 0.12, 0.10, 0.09 | 8 s |
| Paused | 1.51, 1.31, 1.35, 1.23, 1.31, 1.37, 1.41, 1.43, 1.38, 1.36, 1.27, 1.29, 1.29, 1.42, 1.56, 1.43, 1.41, 1.46, 1.36, 1.49 | 103 s |
| Cut off | 1.57, 1.47, 1.37, 1.33, 1.34, 1.32, 1.33, 1.35, 1.37, 1.29, 1.47, 1.29, 1.28, 1.35, 1.37, 1.55, 1.33, 1.37, 1.45, 1.34 | 139 s |

The first series is invalid. The five processes replaced the dataset's linked chunks with their own, the disk's 40 GB filled up after the last kill, and
the journal nodes exited before the verification. It was repeated with more space.

The first two planned failovers are each server's first handover. A kill takes longer, mostly because the kernel frees the process's memory before it closes
its sockets ([0141](0141-the-failover-timeline.md)).

## Against the baseline and HDFS

On a second machine, in turn: `9122d01`, `5b80c52`, HDFS. The commands are those of [0180](0180-comparison-with-hdfs-and-growth.md) at 10 million blocks.
The baseline's failovers and its full-scale restart were not repeated; [0072](0072-baseline-and-gains.md) has them.

| | Baseline | `5b80c52` | HDFS |
|---|---|---|---|
| Checkpoint loaded, s | 2.61, 2.37, 2.42 | 1.53, 2.13, 1.56 | |
| 99.9% coverage, s | 11.00, 10.23, 11.08 | 3.27, 4.16, 3.41 | 37.3, 39.5, 37.7 |
| Write outage, s | 15.06, 14.12, 15.29 | 4.67, 5.65, 5.01 | 44.5, 46.9, 45.2 |
| Read outage, s | 17.33, 13.44, 15.84 | 3.98, 5.87, 4.34 | 43.5, 45.5, 43.8 |
| Needless copy orders | 0, 0, 0 | 0, 0, 0 | 2,972, 0, 1,404 |
| Violations | 0, 0, 0 | 0, 0, 0 | 22, 43, 7 |

A ratio of 20 needs coverage after 1.86 s. The checkpoint is loaded only 0.3 s before that, and the replay then takes 1.7 s or more.

## Throughput

```sh
O="--blocks 10000000 --interval 2"
bin/keelfs-bench throughput $O --warm-up 20 --rate 100000                  # --mix ingest --rate 36000
bin/keelfs-bench throughput $O --warm-up 45 --rate 14000 --system hdfs     # --mix ingest --rate 6000
```

| Calls/s of `production` | With p99 ≤ 10 ms | Saturated |
|---|---|---|
| KeelFS, 95 million blocks, pinned | 94,825 / 128,859 / 128,968 | 304,595 / 380,184 / 387,104 |
| KeelFS, 10 million blocks | 95,703 / 117,189 / 106,083 | 459,947 / 540,632 / 331,162 |
| HDFS, 10 million blocks | 24,483 / 27,151 / 16,307 | 32,055 / 35,289 / 29,630 |

The rate at 10 ms has not improved since `57a3fbd` (117,000 to 129,000). `ingest` ran once for each system, with up to 3.8 cores stolen, and HDFS's
p99 stayed near 10 ms from 1,600 to 5,400 calls a second, so its ratio of 11 is not reliable.
