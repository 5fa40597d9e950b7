# Figures against the baseline and HDFS

Every run is listed, and a cell has its runs in order. All ran on one machine; the earlier comparison in [0202](0202-final-figures.md)
had a second one. KeelFS is `5d10e4e`, except for the first restart of each size (`569d48c`, which differs in one client timeout) and
where a section names another commit. The baseline is `9122d01`, with its own harness and dataset. "Stolen" is the mean number of
cores that the host took away during a whole run.

## Cold restart

The systems ran in turn. Only one full-scale dataset fitted the disk beside a run, so the other waited in memory, and was copied
back before its run. Two short builds at idle priority overlapped the start of the baseline's first full-scale run.

```sh
bin/keelfs-bench restart --blocks 10000000 --warm-up 12 --interval 3   # --system hdfs --rate 5000 --set dfs.namenode.safemode.extension=2000
```

| | 10 million: KeelFS | Baseline | HDFS |
|---|---|---|---|
| 99.9% coverage, s | 3.85, 3.77, 3.66 | 14.32, 13.20, 14.45 | 60.31, 45.88, 48.95 |
| Write outage, s | 5.12, 5.47, 5.55 | 18.71, 17.76, 19.07 | 75.17, 57.21, 59.60 |
| Read outage, s | 4.76, 4.60, 4.66 | 20.82, 19.82, 22.43 | 79.04, 57.87, 57.93 |
| Heartbeat p99, ms | 16, 16, 19 | 17, 15, 13 | 1048, 654, 821 |
| Resident, GB | 2.54, 2.71, 2.59 | 2.85, 3.22, 2.95 | 7.13, 7.11, 7.13 |
| Needless orders | 0, 0, 0 | 0, 0, 0 | 1358, 1503, 0 |
| Violations | 0, 0, 0 | 0, 0, 0 | 4, 10, 3 |
| Stolen cores | 0.3, 0.0, 0.5 | 0.2, 0.0, 0.3 | 0.8, 0.2, 0.3 |

| | 95 million: KeelFS | Baseline |
|---|---|---|
| 99.9% coverage, s | 6.11, 6.20, 6.40 | 15.84, 19.25, 18.42 |
| Write outage, s | 8.35, 8.57, 8.95 | 20.97, 24.35, 23.36 |
| Read outage, s | 7.81, 7.18, 7.31 | 22.64, 27.03, 25.21 |
| Heartbeat p99, ms | 12, 17, 13 | 15, 18, 18 |
| Resident, GB | 10.02, 10.02, 10.03 | 10.60, 11.02, 10.85 |
| Needless orders | 0, 0, 0 | 0, 0, 0 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| Stolen cores | 0.2, 0.0, 0.0 | 0.0, 0.1, 0.2 |

Nothing on the restart's path has changed since 0202, whose write outages were 7.3 to 10.2 s. So this series meets both targets
through variation between runs, not through a gain. Likewise the ratio to HDFS rose from 9 to 12 because HDFS was slower on the test machine.

## Failovers, 95 million blocks

| Fault | Write outages, s | Longest write while the standby returns, s | Stolen cores |
|---|---|---|---|
| Killed | 0.608, 0.489, 0.491, 0.457, 0.391, 0.412, 0.438, 0.385, 0.352, 0.409, 0.354, 0.418, 0.391, 0.313, 0.296, 0.346, 0.419, 0.382, 0.433, 0.443 | 1.98 | 0.4 |
| Planned | 0.225, 0.217, 0.136, 0.079, 0.140, 0.090, 0.111, 0.140, 0.101, 0.120, 0.137, 0.141, 0.109, 0.065, 0.074, 0.100, 0.099, 0.104, 0.145, 0.082 | 0.06 | 0.2 |
| Paused | 1.582, 1.432, 1.336, 1.254, 1.374, 1.352, 1.354, 1.561, 1.378, 1.517, 1.352, 1.510, 1.521, 1.311, 1.406, 1.346, 1.390, 1.369, 1.307, 1.362 | 0.70 | 0.6 |
| Cut off | 1.547, 1.261, 1.266, 1.239, 1.288, 1.220, 1.266, 1.181, 1.229, 1.199, 1.206, 1.235, 1.275, 1.213, 1.217, 1.297, 1.201, 1.248, 1.222, 1.275 | 0.92 | 0.0 |
| Baseline: killed; paused; planned | 2.509, 1.835, 2.169; 2.634, 2.007, 1.951; 1.050, 0.363, 0.235 | 0.35 | 0.9 |

The misses are the first kill and each server's first handover. The baseline's harness has all Hadoop clients in one JVM, which adds up
to 0.3 s ([0141](0141-the-failover-timeline.md)). We did not trace the 2 s write during a standby's start.

## Failovers and throughput, 10 million blocks

Commit `6bba42e`, in turn with the other systems. Builds and tests at idle priority shared the machine.

```sh
O="--blocks 10000000 --interval 2"
bin/keelfs-bench failover $O --count 1 --fault kill,planned --warm-up 20   # HDFS: --warm-up 30, and its options above
bin/keelfs-bench throughput $O --warm-up 20 --rate 100000                  # --mix ingest --rate 36000
bin/keelfs-bench throughput $O --warm-up 45 --rate 14000 --system hdfs     # --mix ingest --rate 6000
```

| | KeelFS | Baseline | HDFS |
|---|---|---|---|
| Killed, s | 0.57, 0.51, 0.57 | 2.28, 2.05, 1.80 | 2.49, 2.80, 1.82 |
| Planned, s | 0.29, 0.29, 0.28 | 1.82, 1.95, 1.76 | 2.16, 1.57, 2.00 |
| Longest write while the standby returns, s | 2.32, 0.78, 0.34 | 0.53, 0.45, 0.28 | 0.54, 1.20, 0.56 |
| Violations | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Stolen cores | 0.2, 0.3, 0.1 | 0.2, 0.1, 0.1 | 0.1, 0.1, 0.2 |

| | `production`: KeelFS | HDFS | `ingest`: KeelFS | HDFS |
|---|---|---|---|---|
| Thousands of calls/s with p99 ≤ 10 ms | 105.6, 95.8, 105.9 | 24.5, 22.2, 22.2 | 44.1, 49.1, 49.0 | 8.2, 8.2, 5.5 |
| Saturated | 475.9, 452.2, 492.5 | 30.1, 30.2, 29.2 | 93.5, 103.6, 94.7 | 12.5, 14.2, 10.2 |
| Twice that offered | 492.3, 484.7, 470.5 | 35.1, 32.5, 29.9 | 132.7, 147.6, 131.9 | 11.7, 14.3, 12.4 |
| Stolen cores | 0.1, 0.1, 0.3 | 0.1, 0.4, 0.6 | 0.2, 0.2, 0.6 | 0.1, 0.1, 0.7 |

## Latency, throughput and the report storm, 95 million blocks

| | Threads pinned |
|---|---|
| Thousands of calls/s with p99 ≤ 10 ms | 142.2, 51.7, 95.0 |
| Saturated | 428.3, 322.8, 294.2 |
| Twice that offered | 424.7, 310.7, 312.9 |
| Stolen cores | 0.1, 1.8, 0.2 |

| | p99 / p99.9 at 40,000 operations a second, ms |
|---|---|
| Steady | 4.8 / 8, 2.1 / 7, 3.9 / 8 |
| Steady, a second interval | 2.8 / 6, 2.4 / 7, 4.0 / 9 |
| The standby's checkpoint | 3.8 / 7, 4.5 / 8, 6.5 / 11 |
| The active's checkpoint | 5.7 / 12, 16.7 / 27, 6.3 / 14 |
| A journal node's loss | 6.0 / 10, 11.1 / 15, 7.1 / 10 |
| A repair | 13.9 / 23, 51.4 / 100, 23.5 / 34 |
| A large delete | 5.0 / 9, 17.8 / 26, 7.3 / 11 |
| Stolen cores | 0.3, 1.3, 0.2 |

| | Heartbeat p99, ms |
|---|---|
| After the restart | 18, 16, 32 |
| After the pause | 51, 59, 54 |
| Stolen cores | 0.1, 0.0, 1.7 |

The streaming and repair benchmarks, and the runs at 30 and 150 million blocks, were not repeated.
