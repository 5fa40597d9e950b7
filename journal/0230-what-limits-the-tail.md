# What limits the tail between 117,000 and 400,000 calls a second

## Problem

`production` saturates above 400,000 calls a second, but its p99 passed 10 ms at 117,000
([0153](0153-the-scheduler-and-pinned-threads.md)). We suspected young collections, reads that wait for a commit, and the apply thread.

All runs are from one 32-vCPU virtual machine, at 10 million blocks unless stated. Builds and tests ran at idle priority on twelve of
its processors, and the host took up to 7 cores, so the same step varied by a factor of three. Runs "on 20 processors" avoided those
twelve. `docs/performance.md` has the figures from an idle machine.

## Evidence

A temporary patch made the generator log the calls above 10 ms, and a script matched them against every JVM's safepoints and sampled
each thread's `schedstat`. On 20 processors, pinned, at 75,000 to 150,000 calls a second:

| Suspect | Finding |
| --- | --- |
| Young collections of the active | 4 to 7 ms, copying 3 to 4 MB, about once a second. They overlap at most about 12% of the slow calls. |
| The generator's collections | Almost no slow call. Its safepoints are at most 2 ms until the machine saturates. |
| Collections of the journal nodes | Up to 20% of the slow calls, during checkpoints |
| Reads that wait for a commit | Not the cause: opens have the p99 of all calls, and five of six slow calls are reads. |
| The apply thread | 60–90% busy at every rate. At low rates most of that is journal rounds, which grow less frequent with load. |
| The search's resolution | 11% |
| **Run queues** | The rest. An event loop that needs half a processor saturates as soon as it shares one with another busy thread. |

Without pinning, at 100,000 calls a second on 20 processors, the server's seven network threads ran for 3.3 cores and waited for 3.3.
So did the generator's seven, while six processors were idle. The p99 was 104 to 207 ms, against 7 to 11 ms with a processor for each loop and background threads at a low priority.

## A compiler loop

One of the busy threads was the JIT compiler, at 0.5 to 1 core for as long as a run lasted. Its log had 2,069 compilations of Netty's
`runAllTasks` and 1,537 of `EpollIoHandler.run`, alternating between tier 2 and tier 4. It began at a deoptimization under the first load.
Our reading is that threads never return from `SingleThreadIoEventLoop.run`, so they stay in its invalidated code and call the
interpreter, and that the profiles of the AOT cache then ask for tier 2 again. With that one method excluded from compilation, no method
is compiled more than 9 times, and the compiler takes less than 0.1 cores.

## Roofline

Processor time of all processes, pinned, at 95 million blocks:

| Calls/s offered | Generator | Synthetic nodes | Journal nodes | Active | Standby | Sum, of 32 |
| --- | --- | --- | --- | --- | --- | --- |
| 42,000, not pinned | 4.0 | 2.1 | 2.6 | 5.5 | 0.9 | 15 |
| 150,000 | 6.6 | 3.0 | 1.2 | 9.0 | 1.5 | 21 |
| 210,000 | 7.6 | 3.2 | 1.1 | 10.2 | 1.6 | 24 |
| 270,000 | 8.2 | 3.6 | 1.3 | 10.7 | 1.8 | 26 |

A network thread takes 31 µs a call at 270,000: 37% in system calls, 17% in the cache misses of the path lookup, 10% locating blocks
and 19% encoding. The generator takes as much, half of it in the kernel. A p99 of 10 ms held only while the loops were at most about 60%
busy. The 23 loops then serve 13.8 cores / 61 µs, or about 225,000 calls a second, and the other processes need the remaining cores. At
400,000 the loops alone would need 40 processors. So **the target is out of reach on one such machine**, of which the load takes 45%. With
the load on other machines the next limit is the apply thread, at 23 µs a change, or about 260,000 calls a second at 60%. That was not measured.

## Changes

| Change | Effect by itself |
| --- | --- |
| The compiler loop | Above |
| Opens and stats are validated by their edit marks, as listings were ([0151](0151-reads-and-the-commit-gate.md)). Only "not found" and paths by file id still need the edit lock to be idle. | Spinning was 8% of the network threads' samples at 250,000 calls a second, and is gone. |
| Names are compared in a reused buffer, method headers are cached, and ASCII strings are encoded without a copy | These were 20% of the allocation. With the row above, the active collects 5 or 6 times instead of 8 in a step at 250,000. |
| A journal node has a fixed young generation of 192 MB, touched in advance | 4 to 6 collections in a checkpoint instead of 14 or more. Pauses of up to 107 ms, seen on 8-core machines, were not measured again there. It costs 200 MB. |
| Checkpoint and census threads have a nice value of 10 | Tried at 15, with the compiler's threads: p99 5.9–6.0 ms against 6.6–7.9 at 110,000 calls a second on 20 processors, and 10–17 against 12–26 in a checkpoint. |
| Harness: `--pin-threads` pins only the busiest threads, one to a processor. It had balanced all threads above 3% by a sample of 300 ms, and put two loops, or a loop and a compiler, on one processor. | With the compiler loop's removal: 6–26 ms at 110,000 calls a second on 20 processors, against 8–44 ms at 100,000 to 125,000. |
| Harness: the generator reuses its frame buffer | 22% of its allocation |

The network threads' time for a call fell by only about 3% (6.5 to 6.3 cores at 150,000), which is within the noise. The change path is
unchanged apart from the name comparison: its profile is flat, with no part above 5%.

## Failed attempts

- **At least 500 µs between batches on the apply thread**, so that rounds serve more calls. It saved half a core, raised the median from
  1.3 to 1.75 ms, and did not lower the p99 (6.0–8.8 against 5.9–6.6 ms).
- **Time slices of 100 µs** (`sched_setattr`) for the apply, reply, journal and report threads, on 8-core machines: no effect above the noise.
- **Keeping all other threads off the loops' processors**: 12–31 ms at 150,000 calls a second, against 13–44 ms. The other threads then queue.
- **Pinning only the server's threads**: 297 and 369 ms, because the generator's loops then share processors.

## HDFS was cold

[0180](0180-comparison-with-hdfs-and-growth.md) suspected it. After 45 s of warm-up near its limit, HDFS has a p99 of 6.8 ms at **24,500** calls
a second instead of 4,300–6,300, and saturates at 34,000 (one run, 130 s):

```sh
bin/keelfs-bench throughput --blocks 10000000 --system hdfs --warm-up 45 --interval 2 --rate 14000
```

The search now also returns to the rates that failed before its first pass, for both systems.

## Ingest

Not pinned, `2274d01` against `74829b9`, which also holds other changes, one run each: 93,500–97,000
against 99,500 calls a second at saturation, and a p99 of 107 against 31 ms at 61,000. A search reached 49,500 with a p99 of 10 ms. That is below the
61,000 of 0180, which `2274d01` does not reach on this shared machine either.
