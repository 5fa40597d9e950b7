# Applying 280 million replicas

All figures are from a 32-vCPU AMD EPYC virtual machine that had other load (load average 25 to 100). Processor time per
replica is therefore the more reliable figure, and differences under 15% mean little.

## Roofline

A volume's replicas are about 3,600 slots apart, so each one misses the cache and the TLB twice: for the block's row and for
its word. With as many misses in flight as the processor allows, those two loads take about 35 ns here. That is 10
core-seconds, or 0.4 s on 24 cores. The snapshots are 2.4 GB, which is 1.9 s at 10 Gbit/s. **On a real network of that speed,
the link is the limit**, and it is reached once a replica costs less than about 160 ns.

## In memory, each change alone

A probe decodes, digests and applies 285 million replicas three times; the table has the two warm runs.

| Variant | ns per replica | Wall time |
| --- | --- | --- |
| First version: varints, three hash rounds, one loop that prefetches 64 entries; 16 threads | 156–166 | 3.0–3.8 s |
| The same without prefetching | 335–340 | 6.6–8.7 s |
| First version + bit-packed columns | 133 | 3.4–3.7 s |
| First version + two minimal prefetch loops | 103 | 2.4–2.7 s |
| Both, and one hash round | 88–89 | 2.1–2.4 s |
| The same, prefetching 256 entries | 82–89 | 2.1 s |
| **Final, 24 threads** | **86–92** | **1.2–1.5 s** |
| Final without prefetching | 205–240 | 2.7–3.3 s |
| Final without huge pages | 101–103 | 1.5–1.9 s |
| Final, 8 threads | 77–79 | 2.9 s |

**Prefetching.** Java has no prefetch instruction, and a compare-and-set waits for all earlier loads. So a separate pass
loads each row and word first. Our first such loop gained only half of what it could, because the ordered read and its
checks made each iteration so long that few misses fitted in the processor's window.

**Encoding.** Varints took 10.1 bytes and 19 ns to decode, which we attribute to mispredicted length branches. Bit-packed
columns take 8.6 bytes and 7 ns.

**First touch.** Without huge pages the first run took **63 s**. The prefetch reads a page before it is written, so the
kernel first maps the zero page, and then replaces it, interrupting every core. Writing to each page beforehand makes that
2.1 s. With huge pages it gains nothing measurable, but a host can have them disabled.

## Atomic updates against partition ownership

Commit e7b9f87 has both, in `ReportApplicationProbe`. The partitioned variant decodes 900 chunks, and then lets the owner of
each of 128 slot ranges apply its part of all of them, with no atomic instruction.

| Threads | Atomic | Partition-owned |
| --- | --- | --- |
| 8 | 77–79 ns, 2.9 s | 56–60 ns, 2.7–3.1 s |
| 24 | 86–92 ns, 1.2–1.5 s | 60–77 ns, 1.8–3.2 s |

Ownership saves a quarter of the processor time, and loses it again at its barriers whenever a thread is descheduled. It
would also make every edit on the apply thread wait for an owner. We kept the atomic version.

## In the server

From "checkpoint loaded" to 99.9% coverage, with 900 synthetic nodes on the same machine, no clients and a warm page cache.
Each comparison alternated its variants.

| Change | Before | After |
| --- | --- | --- |
| Chunk window 4 → 1 | 4.9–6.0 s, 9.9–10.2 GB resident | 3.7–4.7 s, 9.0–9.5 GB |
| Warming up the JIT compiler during the load | 2.8–4.1 s | 2.3–3.0 s |
| 16 → 24 threads | 2.3–3.0 s | 2.4–3.0 s |

**The window.** With 4, 126 MB of chunks waited long enough to be copied and promoted, and the collector paused for 15 to
25 ms in every 60. We had chosen 4 to receive more during the load, but that is 5% of the data against 1%.

**The warm-up.** We first blamed the synthetic nodes for the gap to the probe; they need only 9 core-seconds. Counting
chunks every 250 ms showed almost none applied in the first 1.5 s, with every thread busy: they were running profiled code,
and all writing to the same counters. The server now applies a small generated snapshot while the checkpoint loads. With a
warm page cache the load is too short for that to finish, and about 0.5 s of slow start remains.

No gain that we could tell from noise: four heartbeat threads, a larger young generation, fewer collector threads, ZGC.

## Overlap

Reports are applied while the log is replayed, which needs no extra mechanism ([0030](0030-store-reports-derive-verdicts.md)).
With the longest backlog, coverage is complete when replay ends, so the overlap hides the whole phase. We did not time a run
without it.

We did not build applying reports before the namespace tables have loaded. It could start them about 1.4 s earlier, but
replay cannot start earlier, and it is the longer of the two.
