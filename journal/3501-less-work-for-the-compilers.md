# Less work for the compilers

**Problem.** At 95 million blocks the replay took 1.9–2.4 s, for 1.1 s of the apply thread's processor time. Nodes reconnected at 1.9 s, although the port was open at 0.6 s.

**Method.** A patched `outage` kept one cluster and the full load running on 32 shared AMD EPYC processors, and restarted `metadata-0` from another installation each time, without a standby.
Each installation had trained its own cache with its own options. A restart replayed 40,000–57,000 records. **The machine was noisy:** the host withheld 3–160 core-seconds
of a 22 s row, and the same restart took 20% longer in the second half hour. So trust the core-seconds more than the seconds.

## Cause

A wall-clock profile had the apply thread waiting for the compile queue's lock in 46% of its samples during the replay, the journal client in 38% and the heartbeat thread in 34%.

HotSpot's `select_task` reads every queued method's counters under that lock, and it took 42% of C1's time. With training data, every method that the training run compiled is queued at its first
notification, after 128 calls, without the usual feedback from the queue's length. So a long queue makes itself longer: C1 finished 550 methods a second then, and 2,200 with a short queue.

## Options

Seconds from the start of the process, and core-seconds until the first write. Each value is one restart.

| Option | Log replayed | Longest write | C1; C2 | Kept |
| --- | --- | --- | --- | --- |
| Unchanged | 3.7, 3.9, 4.3 | 5.3, 6.0, 6.4 | 4.0–4.5; 10.5–11.2 | |
| `Tier0InvokeNotifyFreqLog=10` | 3.0, 3.3, 3.1, 3.4, 2.8 | 4.9, 5.1, 5.2, 5.6, 4.9 | 3.0–3.2; 9.6–10.6 | **Yes** |
| The same with 12 | 2.9 | 5.7 | 1.8; 8.6 | No: changes stay interpreted through the backlog |
| 10, and `Tier2InvokeNotifyFreqLog=15` | 4.0 | 6.7 | 3.8; 9.2 | No: C2 is busy as long as anything is queued |
| Blocking C1 compilations, by a directive | 3.6 | 6.0 | 3.7; 12.0 | No: the JVM's start and the election each take 0.3–0.4 s longer |
| 24 compiler threads | 3.7 | 6.5 | 5.4; 18.5 | No |
| C1 alone, as a bound | 2.7 | 5.2 | 4.2; 0 | No: the reports take twice the time |
| 10, and 1,000 rounds of calls during the load | 4.1, 3.9 | 5.8, 5.8 | 3.9–4.4; 11.2–12.3 | No: 3,000 calls ended in time, and they delayed the replay |

The next table's builds also have the changes of [3502](3502-a-sweep-and-a-scan-in-the-cache.md) and [3505](3505-the-oldest-change-first.md).

| Inlining | C2 | Report threads | 90% of the reads drained, s | Warm: cores of the RPC threads; of the apply thread |
| --- | --- | --- | --- | --- |
| The JVM's default | 10.3–10.6 | 14.4–15.6 | 11.2, 10.8, 11.9 | 2.82, 3.00; 0.55, 0.58 |
| `FreqInlineSize=100`, `MaxInlineLevel=9`, `InlineSmallCode=1000` (**kept**) | 6.4–7.4 | 14.5–14.9 | 6.4, 9.7, 8.6 | 3.21; 0.61 |
| 50, 6 and 500 | 5.5–5.9 | 17.0–18.5 | 9.9, 10.4, 10.3 | 3.15; 0.62 |

**The cost** is 5–10% more processor time for a warm server's calls, from one sample of 6 s each. At 300 million blocks C2 takes 10–12 core-seconds instead of 24–26.

The training run now also repeats the range sweep as a spare process does. Without that, the sweep's outer loops stayed in C1 code, where 24 threads share their counters: 2 core-seconds.

## The spare process inlines as before

Less inlining made a spare's takeover slower at full scale ([3590](3590-the-speed-ups-at-full-scale.md)). We had not run one. A spare compiles in advance, so it now gets the JVM's defaults.
At 25 million blocks its sweep took 317 and about 350 ms with less inlining, and 187 and 167 ms with the defaults. Its report threads took 6.2 core-seconds, and 4.1–4.2. **That was not repeated at full scale.**
Our first suspect, the training run's sweeps, made no difference.

## Wrong guesses

- The first test of the notification option changed little, because the cache's profiles carry the training run's value. An option of the compilers must be trained with.
- We expected a short time slice (`sched_setattr`) for the apply, heartbeat and C1 threads to shorten their waits. Five restarts showed no gain beyond the noise. For the RPC and router threads,
  with or without nice -5, three planned failovers each looked like a gain of a third, and four more showed none.
- `SCHED_IDLE` for the checkpoint's load delayed it by 0.7–1.4 s beside the other processes.

## What stands in the way

A restart still compiles about 7,000 methods, nearly all of which are called over 1,024 times, and the apply thread still waits for the lock for 15–25% of the replay. JDK 25 cannot cache compiled code.
