# Lost nodes return in turn

**Problem.** The return of three racks is the worst known stall at peak load ([0472](0472-returning-racks-and-outage-comparisons.md)). A trace at the routers showed that the long calls are `complete`, for up to 0.56 s.
The report threads apply the returning nodes' chunks one after the other, and the other nodes' changes wait in the same threads' sockets.

**Method.** Eight cores for all processes, and syncs replaced as in [2621](2621-what-a-first-promotion-waits-for.md). Thirty nodes return with 3.6 million replicas. Each run was stopped before its restart, and so before its final verification.

```sh
bin/keelfs-bench mass-replication --event return --extra-replicas rack_copies --blocks 8000000 --nodes 200 --rate 8000 --clients 400 \
  --hadoop-clients 10 --warm-up 12 --interval 8 --set node.warm-up-rounds=0
```

| The first 8 s | p99, ms | p99.9, ms | Longest write, s | Longest read, s | Last volume reported, s |
| --- | --- | --- | --- | --- | --- |
| Without the event | 8–12 | 15–24 | 0.05–0.07 | | |
| Unchanged | 86, 64, 74; 44, 49 | 327, 196, 238; 195, 166 | 0.69, 0.70, 0.69; 0.54, 0.40 | 0.17, 0.17, 0.16; 0.11, 0.28 | 1.7–2.4 |
| Every chunk's acknowledgement delayed | 39, 31, 38, 32 | 70, 71, 72, 75 | 0.17, 0.17, 0.21, 0.15 | 0.22, 0.33, 0.19, 0.32 | 3.4–3.9 |
| **Only a node's first one held** | 34, 37, 42 | 83, 67, 81 | 0.22, 0.16, 0.32 | 0.11, 0.09, 0.10 | 2.3–3.4 |

The unchanged runs before the semicolon alternated with the third row, and those after it with the fourth. **The target of 5 ms is missed,** on these cores even without the event. Full scale was not measured.

**Delaying every chunk made reads longer,** by sleeps in Hadoop's client during which no call was slow. The likely cause: a node gets new replicas once one volume is complete, and serves none on its other volumes until their verdicts.
A block that lands on such nodes alone is unreadable meanwhile, and the delays prolonged that. The cause was not confirmed, and the window exists without any delay too. Serving a replica that the process has itself finalized would close it,
but changes the rule behind P4, and was left alone.

**Decision.** `ReturnPacer` charges every chunk of a lost volume against a quarter of the processors, and holds a node only while it has no complete volume. Each node then reports at full speed, with fewer others.
A node waits for at most 20 s. Restarted and late nodes are never held, because readers and safe mode wait for them. Simulated tasks take no time, so the simulator holds no node, and only `ReturnPacerTest` covers that.

A low priority for chunks was rejected without a trial, because they take the replica map's spin locks.

## The other disturbances

One run of `throughput --blocks 2000000 --block-size 262144 --nodes 200 --clients 1000 --no-search --warm-up 12 --disturb`, which kept 6.2–7 of the eight cores busy. A call took 65–81 µs with its router.

| 42,000 calls a second | p99, ms | p99.9, ms |
| --- | --- | --- |
| No disturbance, two steps | 18, 11 | 39, 20 |
| The standby's checkpoint; a requested one | 14; 19 | 19; 25 |
| A journal node's loss | 20 | 32 |
| A large delete | **289** | 484 |
| A repair | 71 | 108 |

The delete ran beside a journal node that had just restarted, while the host withheld 0.8 cores. [0231](0231-repair-and-large-deletes-under-load.md) had 4–5 ms for it on an idle machine. It was not traced.
