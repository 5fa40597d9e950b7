# What a first promotion waits for

**Problem.** The election takes 15–30 ms, yet a planned failover cost 0.2–0.9 s, and more than a kill ([2570](2570-full-scale-against-the-released-version-3.md)).

**Method.** A temporary patch logged calls at the routers and operations at the clients, with the JVMs' compilations and `perf`'s context switches on one clock. All processes had eight cores of
a virtual machine whose other cores were busy. Other programs stalled the shared disk's syncs for 120 ms at a time, so a preloaded library replaced every sync by a sleep of 0.3 ms. **Nothing was measured at full scale.**

```sh
bin/keelfs-bench outage --blocks 2000000 --nodes 200 --clients 300 --hadoop-clients 15 --rate 4000 --warm-up 15 --interval 3 --sessions 2 \
  --client generated,java,go,rust --fault control,planned    # or --fault kill --count 3
```

## Findings

| Suspect | Finding |
| --- | --- |
| Planned costs more than a kill | Not by itself. In the matrix its successor has never been active, and the kill's has. A second planned failover took 0.06 s, after 0.26 s for the first. |
| The command, and the old active | The benchmark starts no JVM. The old active serves until it steps down, and is usually a standby 1–2 ms later. |
| The barrier, and back-off in clients | No client call waits for the barrier, and none slept. |
| Go | One write of rclone is 12 to 16 calls in turn, so its cell is that many times a call's latency. It is 0.03–0.07 s without a fault. |
| **The compiler's lock** | The successor requested 330 compilations in 0.4 s, 60% of them for the journal writer. With the calls warmed up as below, two network threads and the journal thread blocked together for 16 ms in `CompileBroker::compile_method_base`. In the first 145 ms its compilers took 240 ms of processor time, and the threads of the call path 120. |
| **Writes of Rust and Go** | Every writer of the warm-up had a Java lease name. Rust's first `addBlock` brought a third class of reply, which discarded the compiled `CallDispatcher.submit`, and loaded 60 classes for its probe. Go's `updateBlockForPipeline` loaded and verified classes for 20 ms, and discarded the encoder of every edit. |
| The benchmark | Its sampler starts at the fault, and its clients and synthetic nodes compile too. A run's third kill took 0.05 s with either version. |

## Changes

- The warm-up writes as Go and Rust do, with Hadoop's default prefetch size, `fsync`, `rename` and an epoch id. `ProbeResponder` answers Rust's probes, which must not reach the scratch nodes' invented addresses.
- `JournalWarmUp` runs `QuorumWriter` and `EpochAppender` against nodes in memory, after the calls.

| The successor's first promotion | Deoptimizations in 0.3 s | C2 compilations in 1 s | Longest operation, s, in single runs with JIT logging |
| --- | --- | --- | --- |
| Before | 75 | | 0.18 |
| The calls alone | 26 | 103 | 0.15, 0.11 |
| And the journal | 19 | 71 | 0.09, 0.07 |

The first row and the 0.15 s had 5,500 operations a second and twice the probes. The alternating runs follow, as the longest operation of any client in seconds. In parentheses are the seconds that calls of
over 8 ms took in all, among those that arrived in the 0.4 s after the promotion. Every successor was active for the first time.

| | Three kills in one run | Planned, two runs |
| --- | --- | --- |
| Before | 0.24 (9.5), 0.28 (11.8), 0.05 (0.2) | 0.12 (3.9), 0.11 (2.2) |
| **After** | 0.12 (2.0), 0.10 (1.1), 0.05 (0.0) | 0.11 (1.3), 0.08 (0.7) |
| After, with the compiler threads at nice -10 | 0.12 (2.9), 0.10 (1.2), 0.08 (0.5) | |
| After, with speculation in routers and journal nodes | 0.14, 0.07, 0.09 | 0.10 (0.9), 0.09 (1.3) |

The first cell overstates the gain: its first two promotions also came late, after 61 and 78 ms against 28, which the changes do not explain. The raised priority gained nothing, and is not in the product.

## Routers and journal nodes keep their options

With speculation the outage was the same. But the three journal nodes took 1.1–1.4 cores in the 3 s after a first failover, against 0.6–0.8, because they compiled their path again. Without a fault the
routers took 0.3 cores either way, and the journal nodes 0.6–0.7 without speculation and 0.7–1.2 with it. At that resolution the options cost nothing, and save about 1.5 core-seconds beside the backlog. Peak load was not compared.

## The writes while a standby starts again

Only `complete` was slow, for up to 0.57 s, and only while the nodes sent their full reports to the starting server. Fifty synthetic nodes share one control thread, on which their changes for the active waited. With
a thread for each node, as real nodes have, `complete` was no slower than other calls. All calls then took 20–50 ms, because the start saturated the eight shared cores, and the longest write was 0.56 s against 0.85 s.
So the 1.1–1.7 s of 2570 are very likely the shared machine. That rests on one run each, and nothing was changed.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| The election and the promotion run once, in the interpreter | 15–40 ms from the demotion to the routers' switch, against 10 ms the second time. Creating the epoch's services is 5–11 ms of it. |
| Repair's listeners, heartbeat replies and order connections are still cold | About 200 compilations. A `RepairManager` on the scratch state would scan memory that the warm-up frees, and was not tried. |
| Go's calls in turn | At the 2–5 ms that a call takes at full scale without a fault, its write alone uses a third to three quarters of the 0.1 s. |
| A former active's first checkpoint is a whole one | Not built. Adding layers to the other server's checkpoint is right only if both servers' tables are equal byte for byte, also after an undo. Nothing checks that, and a difference would corrupt the checkpoint. |
