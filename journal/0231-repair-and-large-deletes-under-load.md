# The start of a repair, and a large delete, under load

## Problem

At 40,000 operations a second the p99 was 25 ms at the start of a repair and 9.2 ms in a large delete, against a target of 5 ms
([0150](0150-the-tail-at-peak-load.md)). We suspected the apply thread's repair and reclaim slices. Both were wrong: they are 5% and 9% of its
samples. The machine was shared, as in [0230](0230-what-limits-the-tail.md).

## Causes

Each thread's `schedstat` was sampled five times a second, at 10 million blocks.

| Cause | Evidence | Change | Effect by itself |
| --- | --- | --- | --- |
| The census ran in profiled code | 11.5 core-seconds in the phase, most of it inside trivial getters. The first unhealthy block deoptimizes the loop, and eight threads then share its profile counters. | The hot loop returns a bit mask, with no branch on a block's health | The first census takes 1.5 core-seconds instead of 4.6, and a later one 0.5 |
| The census competed with client calls | Network threads waited for 2.6 cores over the phase, instead of 0.5 | A nice value of 10 | Little: they still wait for 2 cores during a census, probably because the kernel packs them onto the other processors. |
| The synthetic nodes' copies | Each of 900 nodes may send its first piece at once, in cold code: 14 to 19 cores for 0.6 s, and calls of 300 ms | Copy threads have a low priority. So has the synthetic nodes' compiler, which fixes the harness. | 3 to 5 cores in that burst, before the change of the compiler's priority |
| Reads spun while a reclaim slice held the edit lock, and then moved to the apply thread | 2.9% of that thread in the delete | [0230](0230-what-limits-the-tail.md) | Not measured alone |

Moving the hot loop into a small method was not enough. It still deoptimized, and the census took 4.6 core-seconds.

## Result

`throughput --no-search --disturb`, p99 / p99.9 in ms, one run each, with the changes of 0230.

| Phase | 10 million blocks, before | After | 95 million, before (idle machine) | After |
| --- | --- | --- | --- | --- |
| No disturbance | 3.0 / 5.2 | 2.6 / 4.5 | 4.8 / 14 | 3.1 / 8.2 |
| A standby's checkpoint | 4.9 / 7.4 | 3.7 / 5.3 | | 5.6 / 9.6 |
| A checkpoint on the active | 5.6 / 9.4 | 4.2 / 7.0 | 5.8 / 16 (the worse checkpoint) | 6.6 / 12 |
| Loss of a journal node | 5.6 / 9.3 | 4.1 / 6.4 | 5.2 / 13 | 5.6 / 10 |
| The start of a repair | 35 / 190 | 30 / 131 | 25 / 41 | 19 / 41 |
| Deleting the largest directory | 10.4 / 17 | 3.6 / 6.2 | 9.2 / 19 | 5.3 / 11 |

Two further runs at 10 million blocks, before the bit mask and with up to 6 cores stolen, had 7 to 32 ms outside the repair,
and 64 and 97 ms in it.

**The repair still misses the target.** For about a second the synthetic nodes accept 900 order connections, open up to 3,400 copy
connections and compile that code, on the server's processors. A slow start of the copy orders would spread that out. We did not build it,
because separate machines would gain little and every repair would start later.

In checkpoints at full scale, opens have a p99 of 3.5 ms. The rest is changes, probably waiting for log syncs on the one disk that five
processes write chunks to ([0154](0154-pacing-checkpoints.md)).
