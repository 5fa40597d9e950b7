# The comparison with HDFS, and growth

Every run is listed, the failed ones too. Each series had a separate 32-core machine (virtual, AMD EPYC, 128 GB, one disk) that
ran nothing else, with 3,000 clients, the generated client configuration and a grace period of 2 s. The two systems ran
alternately, and a cell lists the runs in order. Timelines count from the start of the process, and outages from the kill. "Stolen"
is the mean number of cores that waited for the host during a whole run.

## Cold restart, 30 million blocks

Commit `59c5915`, 900 nodes. Both systems had a backlog of 200,000 records before the measured load began.

```sh
O="--blocks 30000000 --warm-up 15 --interval 5"
bin/keelfs-bench restart $O --system hdfs --rate 3000 --set dfs.namenode.safemode.extension=2000
bin/keelfs-bench restart $O
```

| | KeelFS, 40,000 operations/s | HDFS, 3,000 operations/s |
| --- | --- | --- |
| JVM started, s | 0.74, 0.72, 0.64 | |
| Checkpoint loaded, s | 2.80, 2.46, 2.49 | |
| Log replayed (HDFS: active), s | 5.97, 7.02, 6.03 | 14.3, 16.2, 14.4 |
| 99.9% coverage, s | 5.97, 7.02, 6.03 | 80.5, 94.8, 85.0 |
| Write outage, s | 7.76, 8.86, 7.19 | 92.4, 105.8, 96.1 |
| Read outage, s | 8.46, 10.62, 8.39 | 89.5, 101.8, 92.5 |
| Longest write with no fault, s | 0.04, 0.03, 0.02 | 0.02, 0.02, 0.03 |
| Heartbeat p99, ms | 44, 33, 29 | 703, 1,028, 717 |
| Peak resident memory, GB | 4.15, 4.24, 4.38 | 11.46, 11.41, 11.41 |
| Needless copy orders | 0, 0, 0 | 1,482, 2,599, 2,543 |
| Violations | 0, 0, 0 | 9, 13, 14 |
| Stolen cores | 0.8, 0.3, 0.0 | 0.3, 0.1, 0.0 |

Coverage is 14.1 times faster by the medians, and 11.5 times from KeelFS's worst run to HDFS's best, against a target of 20.
KeelFS had coverage as soon as its replay ended, and the replay took 3.2 to 4.6 s. Its memory is 0.36 to 0.38 of HDFS's.

No HDFS run is valid by the benchmark's rules. The violations that we saw were opens that returned a block with no location,
and one write whose acknowledgement timed out. We kept only the start of each list.

## Cold restart, 10 million blocks

Commit `57a3fbd`, 900 nodes, and a backlog of 100,000 records.

```sh
O="--blocks 10000000 --warm-up 12 --interval 3"
bin/keelfs-bench restart $O --system hdfs --rate 5000 --set dfs.namenode.safemode.extension=2000
bin/keelfs-bench restart $O
```

| | KeelFS, 40,000 operations/s | HDFS, 5,000 operations/s |
| --- | --- | --- |
| JVM started, s | 0.77, 0.77, 0.72 | |
| Checkpoint loaded, s | 2.24, 2.59, 2.48 | |
| Log replayed (HDFS: active), s | 6.02, 5.74, 5.30 | 12.8, 11.2, 10.6 |
| 99.9% coverage, s | 6.02, 5.74, 5.31 | 47.5, 41.7, 39.6 |
| Write outage, s | 7.24, 7.28, 7.21 | 56.8, 49.7, 47.2 |
| Read outage, s | 6.97, 6.63, 6.01 | 54.9, 48.6, 45.6 |
| Longest write with no fault, s | 0.06, 0.05, 0.05 | 0.05, 0.44, 0.42 |
| Heartbeat p99, ms | 128, 87, 195 | 856, 677, 703 |
| Peak resident memory, GB | 2.43, 2.28, 2.27 | 7.09, 7.08, 7.15 |
| Needless copy orders | 0, 0, 0 | 1,933, 1,393, 1,454 |
| Violations | 0, 0, 0 | 26, 2, 76 |
| Stolen cores | 0.3, 0.1, 0.1 | 0.8, 0.0, 0.0 |

Coverage is 7.3 times faster by the medians, and 6.6 times from worst to best. Memory is 0.32 to 0.34 of HDFS's. The violations
that we saw were again opens with no location. KeelFS's heartbeat p99 is much worse than at `59c5915`, and we have not found
out why. The two series also ran on different hosts.

## Throughput, 10 million blocks

Commit `57a3fbd`, threads not pinned. No run had a violation. KeelFS's third `ingest` run was skipped, and
HDFS's failover was not measured.

```sh
O="--blocks 10000000 --warm-up 10 --interval 2"
bin/keelfs-bench throughput $O --system hdfs --rate 10000
bin/keelfs-bench throughput $O --rate 60000
bin/keelfs-bench throughput $O --system hdfs --mix ingest --rate 4000
bin/keelfs-bench throughput $O --mix ingest --rate 30000
```

| Thousands of calls/s | KeelFS | HDFS |
| --- | --- | --- |
| `production`, p99 ≤ 10 ms | 116.7, 128.8, 129.0 | 4.3, 6.3, 6.3 |
| `production`, saturated | 437, 419, 515 | 23.1, 26.6, 28.6 |
| `production`, twice that offered | 407, 406, 461 | 24.4, 30.7, 31.0 |
| `ingest`, p99 ≤ 10 ms | 60.8, 60.8 | 2.2, 3.2, 3.2 |
| `ingest`, saturated | 120, 119 | 13.8, 14.0, 13.9 |
| `ingest`, twice that offered | 169, 163 | 13.1, 14.1, 14.0 |

**HDFS's rates with a p99 of 10 ms are probably too low**, so their ratio of about 20 should not be quoted. In every run HDFS failed
its first two or three steps and passed all later ones with 5 to 7 ms, and the search never returns to a rate that failed. That
suggests that 10 s of warm-up left its code uncompiled. An earlier run reached 9,500 in `production`, which would make the ratio 12.
Against the most that HDFS completed at any latency, KeelFS's rate with a p99 of 10 ms is at least 3.8 times higher in `production`
and 4.3 times in `ingest`. A run with a longer warm-up would settle it.

Beyond saturation the completed calls hold more reads than the mix ([0153](0153-the-scheduler-and-pinned-threads.md)).

## Growth, on 3,000 nodes

```sh
bin/keelfs-bench restart --blocks 20000000 --nodes 3000 --warm-up 15 --interval 5
bin/keelfs-bench restart --blocks 150000000 --nodes 3000 --warm-up 12 --interval 3 --set journal.checkpoint-bandwidth=400MB
```

The higher bandwidth shortens the eight checkpoints before the restart. Fourteen JVMs hold the nodes instead of four, and they
took 5 to 8 cores during a restart instead of about 2.5.

| | 20 million blocks, `5eab2bb` | 150 million blocks, `be7c110` |
| --- | --- | --- |
| Backlog before the measured load, records | 200,000 | 100,000 |
| JVM started, s | 2.98, 1.24, 1.38 | 1.21 |
| Checkpoint loaded, s | 7.19, 3.05, 3.15 | 6.50 |
| Log replayed, and 99.9% coverage, s | 18.90, 8.11, 6.78 | 10.11 |
| First write, s | 19.00, 8.16, 6.83 | 11.12 |
| Write outage, s | 47.5, 9.79, 8.32 | 12.94 |
| Read outage, s | 89.2, 9.71, 8.24 | 11.70 |
| Longest write with no fault, s | 1.99, 0.35, 0.05 | 0.09 |
| Heartbeat p99, ms | 275, 54, 188 | 46 |
| Peak resident memory, GB | 3.26, 3.26, 3.16 | 14.65 |
| Stolen cores | 9.8, 2.5, 0.6 | 0.6 |

No run had a violation or a needless order. In the first, the host took so much away that the load was not sustained even before
the fault. From 10 million blocks on 900 nodes to 150 million on 3,000, the time to coverage grew 1.8 times and memory 6.4 times.

We aimed for 200 million blocks and did not get there:

- The runs at 20 million were meant to be that size. The script that chose the size had an arithmetic error.
- At `a1e5d47`, `bin/keelfs-bench dataset --blocks 200000000 --nodes 3000` built the state in 517 s, and was still writing it when
  our limit of 13 minutes ended it.
- It would not have fitted the 80 GB of free disk. We had guessed 15 GB for a run. The one at 150 million took 48 GB beside its
  31 GB dataset, with five processes' checkpoints on one disk, and left 1 GB. There was time for one run only.
