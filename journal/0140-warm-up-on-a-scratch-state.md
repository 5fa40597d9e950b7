# Warming a standby on a scratch state

## Problem

At 95 million blocks a failover had a write outage of 0.63–1.29 s (killed) and 0.18–0.55 s (planned). The ahead-of-time
cache of [0006](0006-warming-the-standby.md) compiles the call path only at tier 2. A profile of the first 600 ms after a
promotion showed the optimizing compiler on 2 to 5 cores throughout, and table accessors that C1 does not inline at the
top of the apply thread's profile.

All runs below shared their machine with builds and tests, so single figures are noisy. The timelines come from the servers'
logs, a temporary trace of every operation slower than 25 ms, and async-profiler's timestamped samples.

## Options

| Option | Verdict |
| --- | --- |
| Run queries against the standby's real state | Warms no change, and needs a way around the commit gate. Not built. |
| A whole scratch cluster in the process | Journal syncs on the real disk, and five more ports. Not built. |
| A scratch state behind the real front end (chosen) | `ScratchServer` wires the production classes to an edit log that commits at once. `WarmUpClient` calls it over loopback, on the real network threads. |
| `-XX:+SkipTier2IfPossible`, to compile from the cache's profiles alone | Its one run collapsed on an overloaded machine, so it is not measured. It would not help without `keelfs train`. |
| `-XX:PerMethodTrapLimit=0`, so that the compiler prunes no branch | Deoptimizations after a promotion fell from 44–51 to 2, and the outage did not change (0.28 s against 0.28–0.32 s, light clients). Rejected, because it makes all code slower. |

0006 rejected a scratch namespace because the compiler would specialize on the scratch classes and deoptimize at the first
real call. That was mostly a wrong guess. Only the edit log is another class, and few of the deoptimizations were on the call
path; most were in the election, heartbeats and the census. What matters more is that the calls take the same *branches* as
real ones, so they vary in depth, sizes, retries, errors, refusals and the way in which connections end.

The scratch server signs tokens with a random key. With the cluster's key, its write tokens would have been valid for real
blocks with the same ids. The first version also offered the real server's administrative calls on the temporary port.

## Result

One process each, 10 million blocks, 25,000 operations a second, active killed. Both had a cache that was trained with the
warm-up.

| | Longest write, Hadoop clients | Light clients | C2 compilations in the second around the promotion |
| --- | --- | --- | --- |
| No warm-up | 0.40 s | 0.33 s | 471 |
| Warm-up | 0.31 s | 0.32 s | 119 |

The gain by itself is therefore small, and within the noise for the light clients. It was not measured without a cache. The
warm-up makes about 75,000 calls, and takes 6 to 8 s on a busy machine. The benchmark waits for it before the next fault, so
its figures do not cover a failover to a server that started seconds ago.

## When it starts

Cold restart, 10 million blocks, 40,000 operations a second, one run each. The drain is the write outage minus the time from
the kill to the end of safe mode.

| Start of the warm-up | Replay took | Drain | Write outage |
| --- | --- | --- | --- |
| None | 4.5 s | 0.85 s | 8.0 s |
| When the checkpoint is loaded | 5.6 s | 0.76 s | 9.0 s |
| When the log is replayed, first version | 3.5 s | 0.63 s | 7.2 s |
| When the log is replayed (chosen) | 4.1 s | 0.75 s | 7.8 s |

An early start slowed the replay, which is the critical path, and raised the heartbeat p99 to 216 ms. The first version
spent the whole grace period on creating one large directory, so its lead is noise. The warm-up ends at the first real write.
The drain is not limited by compilation alone: about 200,000 reads are still queued when safe mode ends, and each of a write's
three calls waits behind them in the clients' and the server's network threads.
