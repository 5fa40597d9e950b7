# Where a restart spends its processors

[0494](0494-figures-of-the-outage-matrix.md) left two phases of the cold restart unexplained: the time from coverage to the first write, and
the clients' backlog. This entry profiles them. **The target of 4 s is still missed, and none of the three changes tried was kept.**

## Method

```sh
bin/keelfs-bench outage --blocks 95000000 --server-cores 0 --fault cold-restart --count 13 --client generated,java --warm-up 20 --interval 4
```

All processes shared 30 of a virtual machine's 32 AMD EPYC processors, and one other thread was building a dataset. The server's variant changed
at each restart, and a script sampled every process's CPU time twice a second. No operation failed, and no order was needless.

## Each change

Seconds, in the order of the restarts. The cluster's first restart had the raised priority and took 7.76 s; it is left out of the table.
Every variant became faster over the run, so compare equal positions.

| Variant | Log replayed | First write | Write outage | Read outage | Heartbeat p99, ms |
|---|---|---|---|---|---|
| Unchanged | 4.0, 3.8, 3.7 | 4.9, 4.3, 3.9 | 7.4, 6.4, 6.1 | 5.6, 5.0, 4.9 | 81, 21, 13 |
| Apply thread at nice -10 | 3.3, 3.8, 3.3 | 5.1, 5.1, 4.4 | 6.4, 6.4, 5.7 | 5.5, 5.4, 4.7 | 28, 15, 14 |
| That, and the JIT compiler at nice 10 | 5.3, 4.8, 4.2 | 5.4, 4.8, 4.3 | 8.1, 6.9, 6.4 | 7.9, 7.2, 5.8 | 99, 145, 34 |
| That, and `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` instead | 4.1, 3.9, 3.8 | 8.5, 7.9, 7.2 | 10.1, 9.2, 8.3 | 8.8, 7.6, 7.1 | 23, 15, 15 |

At 20 million blocks on 16 processors, the apply thread ran for 0.2 cores during replay and waited in run queues for 0.55. So we expected its
priority to gain a second. Replay does end earlier, but the first write comes later. That variant ran last in each round, so its outages are
within the drift. Without trap limits, the report threads needed 56 core-seconds instead of 27.

## Each phase against its limit

From the unchanged restarts. CPU figures are from the first of them, in which 2 to 5 of the 32 processors were idle between 1 and 5.5 s, including
those left out.

| Phase | Ends after | Cost | Limit |
|---|---|---|---|
| JVM start | 0.5–0.6 s | 2 cores | Needs a spare process, which the benchmark excludes |
| Checkpoint | 2.3–2.4 s | 15 core-seconds | 7.3 for zstd ([0461](0461-a-cold-restart-is-processor-bound.md)) |
| Replay | 3.7–4.0 s | 1.2–1.7 s | 0.8 s when it runs alone |
| Reports and the grace period | 3.9–4.9 s | 29 core-seconds, and about 24 in the synthetic nodes | 9–13 for the server's cache misses |
| JIT compilation | Still running at 8 s | 25 core-seconds, of which 12 in the first 4 s | The AOT cache holds profiles, and no code |
| The clients' backlog | 6.1–7.4 s from the kill | 1.9–2.4 s | See below |

**Coverage to first write.** A server that has replayed the log is elected, and serves reads in safe mode. The waiting clients then take the
processors from the last reports, and the short grace period needs every volume. The phase took 0.2–0.9 s in the seven restarts of the first
two variants, and none when the reports ended before the replay. So faster replay, a shorter edit backlog and replay during loading can shorten
the read outage on the test machine, but we expect nothing for the first write. They were not built. Holding reads until the last report would trade
one outage for the other, and was not tried.

**The backlog is mostly the load's CPU.** While it drains, the 300 Hadoop clients use 5–9 cores, the synthetic nodes 3–7, the light clients
1.4–2.7 and the routers 1.7–2.9. The server's RPC threads use 1.2–2.5, its apply thread 0.3–0.6 and its compilers 2–3.3. The light clients finish
0.2–0.8 s after the Hadoop clients. The load generator was left unchanged, because a cheaper one would be a change of method.

## Three times the size

One run on all 32 processors, with `--blocks 300000000 --nodes 3000 --clients 10000 --timeout 90s`. It had the raised priority, and checkpoints
stayed suspended after the restart to save disk space. It had no violation and no needless order. **The target of 10 s is missed.**

| | 95 million, first restart | 300 million | Against linear |
|---|---|---|---|
| Checkpoint loaded | 2.6 s | 7.2 s | 0.88 |
| Log replayed | 4.0 s | 9.1 s | 0.72 |
| Coverage reached | 4.8 s | 16.7 s | 1.10 |
| First write | 5.7 s | 18.7 s | 1.05 |
| Write and read outage, `generated` | 7.8, 6.9 s | 22.4, 19.5 s | 0.91, 0.89 |
| The same, `java` | 6.6, 4.5 s | 20.7, 9.9 s | 1.00, 0.70 |
| Heartbeat p99 | 25 ms | 59 ms | |
| Server's resident memory | 10.0 GB | 27.8 GB | 0.88 |

The machine was saturated, and used 85 GiB at most. In the first 18 s the server took 242 core-seconds, of which reports 112, the checkpoint 47 and
the compilers 34. The synthetic nodes took 160, the clients 78 and the routers 37. Safe mode ended by the long grace period, with reports still arriving.

## Returning racks

[0472](0472-returning-racks-and-outage-comparisons.md) had a call p99 of 0.6–1.5 s in the 10 s after three racks return. One profiled run of
`mass-replication --event return` at 10 million blocks and 15,000 operations a second, on 16 shared processors, gave 141 ms against a control of 4.6.

For one second, the active's report threads used 3.3–4.5 cores, a replication scan 0.9–1.6 and the compilers 0.9–1.6. The standby applied the
same reports, and the processors were saturated. The RPC threads fell from 1.1 cores to 0.6, and the apply threads' wait in run queues rose sixfold.
The two collections in that second paused for 20 and 25 ms.

So the likely cause is that full reports run unpaced on three quarters of the processors, at the priority of client calls, on both servers. That suits
a start, but not a server that is serving. The burst grows with the replicas, and 9.5 times 141 ms is the full-scale figure. This was not profiled
at full scale, and is not fixed. Delaying chunk acknowledgements after safe mode has ended would bound the burst.
