# A cold restart that is bound by the processors

## Problem

At full scale and peak load, release 0.1.0's write outage was 7.7 to 9.0 s. The target is 4 s. **It is missed:** the runs below give 5.5 to
6.6 s with 16 processors for the server, and 4.2 to 5.0 s when it may use all 32, as 0.1.0 did.

## Method

One virtual machine with 32 AMD EPYC processors, 62 GB and a disk of 5 GB/s ran `keelfs-bench restart --blocks 95000000`, changed to keep the
load of 40,000 operations a second running. A script then killed the server repeatedly, evicted the cluster's files and the jars from the page
cache, started a variant, and sampled each thread's `schedstat`. The JDK and the AOT cache stayed cached, only the first restart had a standby to
kill, and the probe ran neither the final verification nor the count of failed operations. It saw no copy order. So these figures compare
variants; the published ones come from the unchanged benchmark. Equal variants differ by up to 1 s of outage, and by 0.4 s at the end of safe mode.

Times are seconds from the start of the process. The outage counts from the kill, 0.13 to 0.25 s earlier.

## Each change

| Change | Evidence | Gain by itself |
|---|---|---|
| zstd, level 1 | 7.7 GB become 2.3 GB. With 32 shared processors the block table is loaded after 1.1–1.2 s and the checkpoint after 2.8–3.1 s (3 runs), against the published 2.1–2.3 and 3.8–4.7 s on another machine. | About 1 s; about 11 s at 0.5 GB/s, by arithmetic |
| A grace period of 200 ms once all volumes have reported | In the 20 runs in which the threshold was met after the election, safe mode ended 0.25–0.7 s after it, not 2 s. The last volumes decide, not the 200 ms. | 1.3–1.7 s; nothing on the slow disk |
| Compiling the layer code at the start (`CheckpointWarmUp`) | Applying layers was 40% of the loading threads' samples, because 32 threads shared its profiling counters; now 0.4%. The checkpoint is loaded after 1.8–2.0 s, not 2.2–2.5 s (2 alternating runs each, together with the early listing below). | 0.5 s on 32 processors; none visible on 16 |
| 50,000 records between checkpoints, not 100,000 | The longest backlog in steady state is 76,000 records, not about 130,000, and a record takes 7 to 9 µs. The writer is busy half of the time, and the calls' p99 was 4–10 ms in 13 of 14 intervals. | 0.4 s where replay ends last, by arithmetic. On 16 processors it does not: 177,000 and 78,000 records both gave 5.5 s. |
| A shorter loop for matched slot groups, and no store to a shared cache line in the prefetch | 77–90 ns a replica became 71–86 ns without the store, and 63–80 ns with both (8 threads on a busy machine). The restarts here predate it. | About 0.3 s on 16 processors, by arithmetic |
| A layer's chunks name their table | They are read once, not once for each component | Not measured alone |

Compact reports left the server's work as it was, 28 to 31 core-seconds, and relieved the storage nodes and the network.

## Each phase against its limit

With 16 processors, which are saturated from 0.6 s until the last report:

| Phase | Cost | Limit |
|---|---|---|
| The old process exits | 0.15 s | |
| JVM start, and listing the checkpoints | 0.45 + 0.15 s | Needs a spare process, which the benchmark excludes |
| Checkpoint | 11 core-seconds | zstd alone takes 7.3; the disk 0.5 s |
| Reports | 31 core-seconds, 110 ns a replica | The two cache misses alone take 32 to 45 ns |
| JIT compilation | 11 core-seconds | |
| Connections, heartbeats and replay | 4 core-seconds | Replay takes 0.8 s alone, and 1.0–1.3 s beside the reports |
| The clients' backlog | 0.3–0.9 s for the Hadoop clients, 0.8–1.6 s for all | The load's 16 processors are saturated then, and the server's are not |

So safe mode ends after about 0.6 s + 57 core-seconds / 15, and the outage is 1.2 times that. 4 s needs 39 core-seconds, or 23 processors.

| Case | Safe mode ends | Write outage | Target | Runs |
|---|---|---|---|---|
| 32 processors, shared with the load | 3.3–3.6 | 4.2–5.0 | 4 | 2 |
| 16 processors | 4.5–4.8 | 5.5–6.6 | 4 | 3 |
| 8 processors | 8.5 | 9.8 | 8, on separate machines | 1 |
| 16, disk limited to 0.5 GB/s (2.7 GB take 5.7 s) | 7.0–7.1 | 8.4–9.3 | 9 | 2 |
| 16, journal nodes restarted too | 5.2 | 7.2 | | 1 |
| 16, the server's disk is empty | 5.6 | 8.6 | | 1 |

Cold journal nodes answer after 1.4 s, and loading waits for their list of checkpoints. A manifest in the server's cache would hide that.

Not measured: separate machines, storage nodes that start cold as well, and more than 95 million blocks. At these costs, 300 million blocks
within 10 s would need about 20 processors for the server.

## No gain

| Attempt | Result |
|---|---|
| Replay during the load | Not built. A record touches random rows of every large table, so it needs chunks on demand. Only parsing, a tenth of replay, could start early, and it would take the same processors. Replay overlaps the reports instead. |
| The whole checkpoint before any report, so that replay starts earlier | Safe mode ended after 5.4–6.1 s. We had expected no change in total work. Our unconfirmed explanation is that the server is elected at a low coverage, and then spends its time on reads. |
| A nice value of -10 for the loading threads | On 32 processors the load is 0.25 s shorter, but safe mode is not, and the heartbeat p99 rises from 15–23 to 30–146 ms |
| Warming up the call path from the start | 6.3–6.9 s |
| Listing the checkpoints before the listeners are bound; no class initializer | Within the noise |
| 3 compiler threads, `-XX:-AOTReplayTraining`, less inlining | Within the noise, one run each |
| zstd levels 3, -1, -3 and -7 | 2.35, 2.67, 3.25 and 4.13 GB, for 8.4, 6.1, 5.4 and 4.9 core-seconds. Level 1 has 2.34 GB and 7.3. |
| Applying the groups of 900 volumes in slot order, for locality | 59–74 ns a replica against 65–76 |
| Hashing the rows inside the prefetch loop | 125 ns: the longer loop overlaps fewer misses |
