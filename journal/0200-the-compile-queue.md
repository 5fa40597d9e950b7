# A restart that waited for the JIT compiler's lock

## Problem

[0100](0100-overlapping-the-restart.md) found the apply thread asleep for most of the first 1.5 s of its replay, and guessed that it
waited for the journal. [0101](0101-heartbeats-in-the-report-storm.md) left a heartbeat p99 that had grown to 500 ms. Both had one cause, and
the guess was wrong.

The probe is `restart`, changed to restart the server several times in one run with other JVM options, under the full load. It samples
each thread's `schedstat` five times a second. The machine also ran builds (load average 25 to 60), so only large effects show.

## Finding

A wall-clock profile of the first 4 s, at 10 million blocks:

| Thread | Samples | Blocked on `MethodCompileQueue_lock` |
|---|---|---|
| Apply | 306 | 216 |
| Heartbeat, when not idle | 173 | 100 |
| C1 compilers | 1,769 | 1,306 |

A thread takes that lock whenever one of its methods becomes hot. `-XX:+AOTCompileEagerly` had queued every trained method, and a C1 thread
scans its whole queue under the lock to choose the next. A processor profile cannot show this, which is why we had missed it.

Without the option, heartbeat and apply threads still spent a third of the first 2 s there. Each request wakes every idle compiler thread
(`pthread_cond_broadcast` was 8% of the main thread's samples), and a 32-core machine has 15.

## Changes

10 million blocks, with a checkpoint between restarts, so that the backlog is about 60,000 records. Each row includes those above it.

| Change | Log replayed | Write outage | Read outage | Restarts |
|---|---|---|---|---|
| The log is fetched during the load | 5.5 s | 8.1 s | 6.4 s | 1 |
| No eager compilation | 2.4–3.2 s | 5.0–6.1 s | 2.9–3.9 s | 4 |
| The report warm-up starts with the process | 2.2–2.9 s | 5.0–5.8 s | 3.0–3.5 s | 2 |
| 6 compiler threads | 2.0 s | 4.3–4.6 s | 2.5 s | 2 |

- **Fetching during the load** gained nothing that we could see: with 137,000 records, replay ended after 7.0 s with and without it. It
  stays because journal nodes on other machines add a round trip for every megabyte, which is not measured.
- **Eager compilation** dated from before the standby's warm-up on a scratch state ([0140](0140-warm-up-on-a-scratch-state.md)), which
  does the same job better.
- **The report warm-up** began at the first full chunk. At 10 million blocks no volume fills one, so it never ran, and 28 million replicas
  took 18 core-seconds in profiled code. They now take 5; the outage's gain is within the noise.

## Heartbeats

With the lock gone, the p99 in a full-scale storm was 29 ms after the restart and 58 ms after the pause. The machine then has about 100
runnable threads, and a heartbeat passes through three run queues. Each row is one storm, with the priorities set from outside.

| Heartbeat threads of server and nodes | After the restart, p90 / p99 | After the pause, p90 / p99 |
|---|---|---|
| A scheduler slice of 0.1 ms, which needs no privilege | 15 / 47 ms | 40 / 127 ms |
| The same, and a nice value of -10 | 6 / 19 ms | 7 / 81 ms |
| The same, and -10 for the collector's threads | 6 / 19 ms | 6 / 78 ms |

The nice value is kept, through the JVM's own mapping of thread priorities. It needs root or `RLIMIT_NICE`, which the units grant.

The 80 ms were three pauses of 58 to 131 ms, each of which grew the heap and touched the new pages. With 768 MB, of which 512 MB are young,
the old generation filled before marking could start at 45% of the heap. The initial heap is now 1 GB. 0101's suspect, the chunks that a
sweep keeps, only fills the old generation; copying them takes under 12 ms.

A handshake also derived its two keys again each time, which was a fifth of the heartbeat thread's work during a start. They are now kept
for each thread; we did not measure that alone.

## The harness

In the first restart of a run, the server's report threads were idle for 0.7 s after the block table had loaded, while the storage hosts were
busy in profiled code. A host's first snapshots contain no changes, so the compiler prunes that branch, and 225 nodes then share the
deoptimized method's counters. A real node has no optimizing compiler. The hosts now run without pruning, and with the real nodes' priorities.
Figures before and after differ by this too.

## No gain

| Attempt | Result |
|---|---|
| A nice value of -10 for the apply and reply threads and the journal nodes' threads | Replay was 0.1 to 0.2 s shorter in two pairs of restarts. Planned failovers took 0.21–0.66 s against 0.13–0.30 s, in eight each. |
| The same, and -5 for the RPC threads | 0.20–0.45 s in eight |
| A nice value of 5, or `SCHED_IDLE`, for the report and load threads | A heartbeat p99 of 29 and 41 ms, against 41 to 60 ms |
| The call path's warm-up from the start of the process, or from the block table | No shorter replay, and a heartbeat p99 of 238 and 30 ms against 14 ms |
| 9 compiler threads, `-XX:+SkipTier2IfPossible`, `-XX:-AOTReplayTraining`, no class initializer | Within the noise, one or two restarts each |
