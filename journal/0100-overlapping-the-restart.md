# Overlapping the phases of a cold restart

## Problem

At full scale the write outage was 11.1 s against a target of 10 s, and the read outage 10.4 s against 8 s. The phases ran
mostly in sequence: JVM, the whole checkpoint, replay with the reports beside it, the grace period, the backlog.

All figures are from a 32-vCPU virtual machine with other load (load average 10 to 40). A probe restarts one server on a
frozen full-scale cluster: 95 million blocks, seven layers, 287,000 records to replay, page cache dropped, 900 nodes and
no clients.

## Load the block table first, and let the grace period pass during replay

Reports need only the block table and the roster, 3 of the checkpoint's 7.7 GB. Loading is bound by the disk and applying
reports by memory, so the two overlap well. [0033](0033-report-phase.md) had rejected this because replay cannot start any
earlier. That missed two things: replay took 22 µs a record while 24 report threads competed with it for memory, against 8
to 10 µs after them; and the grace period did not start until replay had ended, although it exists only to wait for reports.

A layer's entries are sorted by table, so no format change was needed. Each component reads the layers' chunks again and
skips the others' entries by binary search. Reading them twice costs less than holding 600 MB.

The grace period now starts when the threshold is first met, and restarts if replay brings in blocks that are not reported.
Without that restart, a server with no checkpoint would meet the threshold for zero blocks and have no grace period at all.

| | Block table | Whole checkpoint | Replayed | Safe mode ends |
|---|---|---|---|---|
| Before (the benchmark, with clients; one run) | | 5.0 s | 12.3 s | 14.3 s |
| After (the probe; five runs) | 2.0–2.9 s | 3.5–5.0 s | 6.0–7.9 s | 6.0–7.9 s |

The rows differ in their client load too. The grace period's share of the gain is exactly 2 s.

## Prefetch for replay

Replay is one thread's chain of dependent cache misses. A probe measured 175 ns for a dependent miss and 8 ns for an
independent one, so `EditPrefetcher` walks the ancestors, search trees and hash buckets of several records level by level
before they are applied. Replay of 447,000 records at 10 million blocks, alternating:

| Records prefetched at once | Replay |
|---|---|
| None | 2.9–3.9 s |
| 32 | 2.2–2.4 s |
| 256 (first attempt, one run against 3.3 s) | 4.4 s |

We expected 2x from 256 and got a loss, and first blamed the JIT compiler; the profile showed 88% of the samples in
optimized code. The rows of 256 records lie on about 10,000 pages, more than the TLB holds, which is our unconfirmed
explanation. What remains is flat: parsing 10%, marking changed lines 9%, the retry cache 10%, the search trees 10%.

## A shorter backlog, and fewer scans

With clients, replay took 3.2 to 4.6 s where the probe needed 2 s, and it was the longest phase again.

- An active server without a standby waited for twice as many records before it wrote a checkpoint. That dated from when it
  could not tell whether it had one. It now uses the same interval, so the longest backlog at peak load is about 165,000
  records instead of 265,000. The benchmark's backlog follows the policy, so its figures before and after differ in that.
  Replays of 239,000 and 385,000 records took 3.3 and 3.6 s, so we expect only a few tenths of a second from this.
- The apply thread scanned 6,000 held calls every 2 ms while it replayed. It now scans them 20 times per timeout. We could
  not tell the gain from noise; afterwards replay had 60% of that thread's time, and held calls 5%.

## Not kept

- **Starting the standby's warm-up of the call path before the replay ends.** In eight restarts under load, the time from the
  end of safe mode to the longest write was 1.16–1.27 s as it is, and 0.91–1.20 s with the earlier start. Replay was no
  faster.
- **12 or 16 report threads instead of 24**, to leave replay and heartbeats more processors. Seven restarts at a load average
  of 80 showed no difference that we could tell from the noise.
- **An off-heap bitmap of changed lines**, to save one of the two misses in `RowTable.prepareWrite`: 3.6–4.2 s of processor
  time against 3.5–4.4 s, in four alternating runs.
- **A checkpoint interval proportional to the size of the state.** At 10 million blocks it would remove about 1.3 s of
  replay, by our arithmetic, but checkpoints would then run nearly all the time, and the time to coverage would still be
  about 15x HDFS's. Not built.

## The benchmark's backlog

The benchmark filled the log at a rate above the server's capacity, and stopped when a status call showed enough records.
That call waited behind the load, so the backlog was 325,000 to 334,000 records where 200,000 plus the warm-up's were
meant, and the layers were 1.7 times too large. It now fills in bursts. HDFS had no backlog at all, and now gets the
same.

## Result, and the next gap

`restart --blocks 95000000 --warm-up 12 --interval 3`, with nothing else running but a few builds during the first run. Times
are seconds from the start of the process; the outages count from the kill, about 0.3 s earlier.

| Commit | JVM | Block table | Checkpoint | Replayed | Safe mode ends | Write outage | Read outage | Control's p99 |
|---|---|---|---|---|---|---|---|---|
| `6740abc` | 0.9 | 3.1 | 5.1 | 8.1 | 8.1 | 9.58 | 9.57 | 35 ms |
| `57a3fbd` | 0.9 | 3.4 | 5.3 | 9.2 | 9.2 | 10.74 | 10.38 | 21 ms |
| `57a3fbd` | 1.1 | 3.5 | 4.8 | 7.9 | 8.2 | 9.76 | 9.01 | 47 ms |

The code before these changes had taken 11.1 s on a separate, idle machine, and 19.1 s on this one while it was busy. We have no
alternating comparison of the two. The control's p99 is 8 to 10 ms in the failover runs, so the machine is slower after the
30 GB that this benchmark writes first; we do not know why.

In the third run we sampled the threads' `schedstat`. From 4.8 to 6.3 s, while the reports ran, the apply thread ran for a fifth
of the time and waited for a processor for another fifth. **It was asleep for the rest**, and then replayed everything in 1.4 s.
So our explanation above, that replay competes with reports for memory, is at best part of it. It probably waits for the journal
nodes: the first read is sent only after the checkpoint has loaded, to nodes with a cold page cache and no free processor, and one
read is in flight at a time. Fetching the log while the checkpoint loads is the next thing to try. It would help reads most, since
the reports ended at 6.2 s and the grace period follows them. The report threads waited for a processor for 19 s and ran for 37.

That guess was wrong too: see [0200](0200-the-compile-queue.md).
