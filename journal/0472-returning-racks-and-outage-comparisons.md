# Returning racks, and outages against 0.1.0 and HDFS

All runs were on virtual machines with 32 AMD EPYC cores and 128 GB. Their hosts often withheld cores, so tail latencies are noisy.

## Mass replication at full scale

[0411](0411-replica-state-off-the-heap.md) had no valid run of three cases, and 10 unexplained copy orders when racks returned.

```sh
M="mass-replication --blocks 95000000 --block-size 131072 --warm-up 20 --hadoop-clients 100"
bin/keelfs-bench $M --event drain --extra-replicas rack_copies
bin/keelfs-bench $M --event none --extra-replicas replication_10
bin/keelfs-bench $M --event return --extra-replicas rack_copies
```

No run had a violation. The p99 is for the control, the event's first 10 s, its next 10 s, and after the restart. The three runs with copies
logged every order.

| Case | Commit | Copies | p99, ms | Restart's write outage | Resident | Live heap | Withheld cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Drained | `0bb45a6` | 0 | 101, 155, 42, 74 | 18.7 s | 10.62 GB | 65 MB | 6.6–12.1 |
| Replication 10 | `0bb45a6` | 0 | 6.7, 6.2, 6.0, 5.3 | 11.8 s | 10.55 GB | 69 MB | 0–0.1 |
| Return | `0bb45a6` | **9** | 26, 1,466, 30, 62 | 15.2 s | 10.63 GB | 61 MB | 6.1–10.5 |
| Return, awaiting turned off | `afecde5` | **12** | 16, 946, 23, 11 | 18.4 s | 10.63 GB | 69 MB | 3.1–7.3 |
| Return, clients await their replicas | `afecde5` | **14** | 11, 575, 9.6, 7.6 | 13.9 s | 10.60 GB | 70 MB | 0.8–1.9 |
| Return, fixed, original workload | `ef100b7` | 0 | 45, 1,260, 30, 6.4 | 17.6 s | 10.61 GB | 71 MB | 0–4.8 |

**The first 10 s of a return miss the p99 target in every run**, also with few cores withheld. The cause is not known.

**A wrong guess.** The listed copies were of blocks that clients had just written. A light client calls `complete` without waiting for its
replicas, so a stalled storage host can deny one. With injected stalls of 3 s at 20,000 blocks that gave 5 copies, and none once clients
waited. But at full scale no replica was 2 s late, and the copies remained. That change is reverted, so the benchmark keeps this weakness.

**The cause.** A lost node gets new replicas once one volume is streaming, up to a second before its return is journaled. A block that
was closed in between did not await that member, and was copied if the member's report came later. `5757dcd` awaits a lost node that
is streaming and not silent. `NeedlessCopyTest` had one copy before and has none now, and 600 simulator seeds pass. The simulator probably
missed it because it needs both a close within that second and a late report; its checkers were not examined.

## Outages at 10 million blocks

```sh
O="outage --blocks 10000000 --interval 3 --client generated,java --fault cold-restart,planned,kill"
bin/keelfs-bench $O --warm-up 15
bin/keelfs-bench $O --system hdfs --rate 5000 --warm-up 45 --timeout 3m
```

Cells are the longest write / read in seconds, in the order of the runs, on one machine. 0.1.0 is `1304c9b` with the new `keelfs-bench` and `keelfs-reference`, and its
cold restart includes its unit's restart delay of 1 s. KeelFS had 40,000 operations a second and HDFS 5,000. `generated` includes that load.

| Run | Cold restart, `generated` | `java` | Planned, `generated` | `java` | Kill, `generated` | `java` | Start to coverage | Mean withheld cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| HDFS 3.5.0 | 51.0 / 49.3 | 61.5 / 35.7 | 3.87 / 3.64 | 4.67 / 3.44 | 1.18 / 0.94 | 3.44 / 4.02 | 43.9 | Not recorded |
| 0.1.0 | 7.32 / 7.00 | 8.96 / 4.63 | 0.22 / 0.21 | 0.10 / 0.08 | 2.14 / 3.00 | 0.29 / 0.12 | 3.35 | 2.4 |
| `ef100b7` | 4.04 / 3.90 | 3.24 / 2.68 | 0.10 / 0.07 | 0.09 / 0.04 | 0.11 / 0.07 | 0.10 / 0.03 | 2.48 | 1.1 |
| 0.1.0 | 5.92 / 6.22 | 10.16 / 4.51 | 0.19 / 0.17 | 0.08 / 0.02 | 0.22 / 0.23 | 0.07 / 0.04 | 3.28 | 1.0 |
| `ef100b7` | 3.73 / 3.45 | 3.04 / 2.51 | 1.39 / 1.70 | 0.38 / 0.14 | 0.58 / 0.63 | 0.14 / 0.05 | 2.30 | 2.2 |
| 0.1.0 | 5.69 / 5.32 | 9.87 / 4.19 | 0.18 / 0.15 | 0.15 / 0.08 | 0.33 / 0.32 | 0.07 / 0.05 | 2.72 | 1.5 |

The cold restart is shorter than in 0.1.0. The failovers' ranges overlap, so they show no gain. No KeelFS run had a violation or a needless
order, and the server had 2.5–2.6 GB resident.

**The HDFS run supports no ratio.** It is a single run with an untuned back-off, and dataset builds and two small benchmarks shared the machine
with parts of it. Its restart had 743 needless copies and 38 wrong answers; the one printed was an open with a block that had no location. It had
2.7–2.8 GB resident without the young generation. An earlier attempt with all six clients was stopped 165 s into its cold restart, without a result.

**Not measured:** a third run of `ef100b7`, further HDFS runs, `control`, `pause`, the other four clients, and `throughput`.
