# A restart is bound by the disk and the compilers

**Problem.** A cold restart takes 6.2 s at 95 million blocks, and a spare's 4.5–4.9 s ([2570](2570-full-scale-against-the-released-version-3.md), [2322](2322-restarts-at-full-scale.md)).

**Method.** A patched `outage` kept one cluster and its load running, and restarted `metadata-0` from another installation each time, without a standby. All processes shared 12 of a virtual machine's 32 Intel processors.
3,000 clients made 2,100 changes a second, as at full scale, and fewer reads. The datasets had 10, 28 and 50 million blocks. "Before" is 598b69a9.

**Nothing here was measured at full scale, and the end-to-end figures are weak.** The 12 processors are saturated from the load's start to the end of the backlog, so moving work gains nothing on them. The host withheld
0–23% of their time, and the checkpoint's fixed work took 6.8–10 core-seconds. One restart is left out: a stall of the shared disk stopped the load for 8 s before its fault.

## Findings

| Phase | What bounds it |
| --- | --- |
| The JVM's start | picocli's classes are too old for the ahead-of-time cache. 171 of them are loaded and verified before anything else starts. |
| The load | This disk reads 1.5 GB/s. At that rate the full-scale checkpoint takes 1.8 s, which is what 2570 measured, and the disk is idle until the journal nodes have answered. |
| Reconnecting | The heartbeat thread runs cold code, and waits for the compile queue's lock in a third of its busy samples. C1 spends 23% of its time choosing the next method under that lock. |
| The spare's sweep | C1 inlines the loops over rows into `matchGroups` and `attachReplicas`. With an empty C2 queue, the JVM profiles those at the real sweep, and every thread writes their counters for each row. A cold server's long queue prevents the profiling. |
| Both sweeps | Two branches that no warm-up took deoptimized hot loops: a collision in `GroupBuffer`'s hash table, and a slot that already has a replica. The training run had no sweep at all, because it deleted its files before each checkpoint. |
| The backlog, first second | The apply thread interprets the path of changes: 130–450 µs each instead of 40, with a queue of up to 380 ms for each call of a write. Commits take 10 ms, and no client sleeps. |
| The backlog, afterwards | The apply thread's queue is 10–40 ms. Routers and network threads wait for a processor 60% of the time, while C2 runs on four at nice -10. |

## Changes

| Change | Its own effect |
| --- | --- |
| `ServerArguments` parses a valid command line without picocli | `jvm started` after 0.42–0.56 s instead of 0.55–0.71 s, at 10 million blocks |
| `CheckpointPrefetcher` reads the cache from the configuration's load on | It starts the disk 0.15–0.2 s before the load does. Not separable here, where processors bound the load. |
| The sweep's loops are not inlined, both branches are covered, and a spare sweeps 12,000 times | The loops stay in C2 code through a takeover. See the result. |
| C2 returns to the normal priority after the replay | At 28 million blocks and 8–12% withheld, that interval was 1.6–1.9 s instead of 2.6–3.4 s. With nothing withheld, the gain is within the noise. |
| The call warm-up waits for a second after the replay | In a restart it no longer starts. Not separable from the noise. |

## Result

50 million blocks, 500 nodes, 12,000 operations a second, in the order of the runs. No operation failed.

| Worst client's write, s (the checkpoint's core-seconds, which show the machine's speed) | Before | After |
| --- | --- | --- |
| Cold | 6.7 (9.2), 7.1 (10.0), 6.2 (9.0) | 7.3 (9.9), 6.9 (9.1), 6.0 (8.2) |
| Spare | 4.6 (9.5), 4.1 (6.8), 5.2 (9.7) | 5.2 (7.7), 3.0 (6.9), 4.2 (8.7), 4.3 (8.4), 4.4 (8.3) |
| The spare's report threads, core-seconds | 6.2, **13.3**, 6.6 | 6.4, 6.5, 6.1, 7.4, 8.5 |

**The cold restart shows no gain on these processors.** The spare's slow sweep occurred in one of three takeovers before, and in none of five after.
The "after" builds also had some of the attempts below: `C1MaxInlineSize=6`, the priority of the sweep or the early changes. The first spare had none of them.

## Tried, and not kept

| Attempt | Result |
| --- | --- |
| Less inlining in C2 (`FreqInlineSize=100`, `MaxInlineLevel=9`, `InlineSmallCode=1000`) | **The best remaining option:** outages of 6.2, 4.8 and 6.4 s against 7.3, 6.9 and 6.0 s, and 30% less work for C2, as in [1920](1920-cold-code-in-a-restart.md). The sweep takes 20% longer, and the cost to a serving server is still unmeasured. |
| C1 alone, as a bound | 4.2 s against 5.3 s, although its sweep is twice as slow. No option lets a JVM start that way and optimize later. |
| `C1MaxInlineSize=6` | C1 works 15–25% less, and the network threads 20% more during the backlog |
| C2 at the normal priority from the start | The sweep's loops are compiled too late |
| 1,100 changes on a `ScratchServer` while the namespace loads, without a network | It removes the backlog's first second: 3,400 changes at 48 µs in the first 200 ms. But its compilations delay the reports. Outages were 6.9, 6.2 and 5.7 s against 7.3, 6.9 and 6.0 s without it, and then 7.3, 6.9 and 8.2 s against 6.3 and 8.0 s of 598b69a9. It may gain where processors are idle during the load. |
| The sweep's threads at nice -5 | Sweeps of 1.0–1.2 s in a spare, as without it |
| 160 rounds of the whole call path during the load | The replay takes 1.55 s instead of 0.9 s |
| A flow of their own for `addBlock` and `complete` on the apply thread | 6.1 s against 5.8 s, one restart each |
| 12 compiler threads; `Tier2InvokeNotifyFreqLog=14`; `TieredCompileTaskTimeout=2` | Within the noise, one or two restarts each |

## What stands in the way

- A cold restart needs 3–4 core-seconds of C1 and about 10 of C2 until its first write, whatever its size. JDK 25 cannot cache compiled code.
- A spare still deoptimizes about 200 times in a takeover, in code that only a real start runs, and C2 then takes 4–6 core-seconds.
- Compiled, the sweep takes 100 ns for each slot here: 60 to match and 40 to attach. Its array of hashes, 4 MB, exceeds the L2 cache.
- A spare does not hold the checkpoint, which would double the server's memory. Its replay takes 0.3–0.55 s, so a cold replay can gain at most half of its time.
