# Throughput, the scheduler and pinned threads

## Roofline

400,000 calls a second on 32 virtual processors leave 80 µs a call for everything on the machine, and 23 µs for each of the 43,000
changes on the apply thread. Measured at 300,000 calls a second, in processor time:

| Part | µs a call | Of which |
| --- | --- | --- |
| The server's network threads | 25 | A third in the kernel, a third the query and its cache misses, 15% encoding |
| The rest of the active | 10 | A change costs the apply thread 16 µs, with no single hot spot |
| The load generator | 25 | Half of it in the kernel |
| Synthetic storage nodes, the standby, journal nodes | 20 | Mostly sends and wake-ups for three receipts to two servers |

The sum is the whole machine at 400,000 calls a second, and the apply thread is then about 70% busy with changes alone. That rate
can be completed here, but not with short queues.

## Changes

| Change | Effect by itself |
| --- | --- |
| Statuses, listings and locations are written straight into the frame (`MessageWriter`) | Encoding fell from 21% to 15% of the network threads' samples. [0060](0060-hadoop-rpc-front-end.md) had guessed that it was not worth it. |
| A node's responsiveness and a volume's node are looked up in flat arrays | Locating blocks fell from 11% to 8% of those samples |
| A single replica change is applied on the thread that read it | The active used about 0.5 cores less at 105,000 calls a second, which is near the noise |
| The generator checks locations and listings without building messages | Parsing had been 12% of its time. It checks the same fields, for both systems. |

Garbage is still 4.5 kB a call, and no source has more than a tenth of it.

## The scheduler

After these changes the p99 at 150,000 calls a second was 49 ms, with ten processors idle. `/proc/PID/task/TID/schedstat` showed the
eleven network threads running for 5.0 cores and waiting in run queues for 4.9, and the same in the generator. The test machine's kernel
packs woken threads onto few virtual processors. Giving the busy threads one processor each, in the middle of the same run:

| Calls/s offered | p99, as scheduled | p99, pinned |
| --- | --- | --- |
| 42,000 | 3.9 ms | 5.7 ms |
| About 100,000 | 40 ms | 7.5 ms |
| 150,000 | 49 ms | 9.1 ms |
| 220,000 | 227 ms, saturated | 18 ms |
| 300,000 | | 62 ms |

`throughput --pin-threads` does this for all processes of either system, by their processor time. It is off by default, and figures
say which was used. The server has no such setting: threads inherit their creator's processor, so a checkpoint's worker would share the
apply thread's, and we have seen the problem on this one kernel only.

## Result

One run each, on a loaded machine, with intervals of 3 s.

| | Calls/s with p99 ≤ 10 ms | Saturation | At twice that |
| --- | --- | --- | --- |
| `production`, 95 million blocks, pinned | 106,000 (158,000 had 10.9 ms; 117,000 had 13.6 ms in a checkpoint) | 497,000 | 429,000 |
| `ingest`, 10 million blocks, not pinned | 45,000 | 123,000 | 166,000 |

The target of 400,000 with a p99 of 10 ms is missed by a factor of three to four. Under overload there was no election, and the
server's peak resident memory went from 9.8 to 9.9 GB.

A client has separate lanes for reads and changes. Beyond saturation the changes fall behind first, so the completed calls hold more
reads than the mix. This flatters both saturation figures, and is why `ingest` completes more at twice the load. The highest
offered rates that were completed in full are 356,000 and 101,000.
