# The tail while a standby starts, and without a journal node

All runs had the whole cluster and the load on one 8-core virtual machine. Machines differed by more than the variants did, and no run was at
full scale.

## Writes while a standby starts

The full-scale benchmark saw writes wait for up to 2.3 s. These runs had 20 million blocks, 300 synthetic storage nodes and 3,000 operations a
second, on two machines. Times are the longest, in seconds.

| Variant | Write | Read |
| --- | --- | --- |
| Unchanged | 0.39, 0.29, 0.79, 0.48 | 0.26, 0.09, 0.42, 0.09 |
| The starting server at nice 19 | 0.79, 0.60, 0.38, 0.52 | 0.22, 0.28, 0.14, 0.14 |
| 64 report loops in each synthetic host instead of 4 | 0.28, 0.30, 1.55, 0.43 | 0.29, 0.25, 1.33, 0.28 |

Writes wait longer than reads mainly while dozens of synthetic nodes share a report loop. A close waits for its incremental reports, and those
queue behind the other nodes' full reports to the standby. What remains hits reads too, and we attribute it to the shared processors. Both
causes belong to a benchmark on one machine, so the servers are unchanged. Separate machines were not tried.

## A lost journal node

A commit then also waits for the watermark's sync. Each cell is the p99 in ms at 9,000 calls a second, in the last 5 s before the kill and the
first 5 s after it, on four machines.

| Variant | | | | |
| --- | --- | --- | --- | --- |
| Three uncommitted batches at most | 2.4, 2.8 | 6.5, 8.0 | 1.8, 2.2 | 4.8, 3.5 |
| Batches that a majority has do not count (kept) | 4.1, 5.3 | 10.5, 9.4 | 8.8, 11.8 | 3.9, 6.1 |
| Also save the watermark at the first acknowledgement | 1.9, 2.0 | 12.9, 8.7 | 1.8, 2.0 | 6.9, 6.8 |

In the quiet runs the loss adds about 0.4 ms, or 0.15 ms with the early watermark. The second row shows no gain on these disks, whose syncs take
under a millisecond; it stays so that a slow disk on the server cannot stall the journal nodes' pipeline. The early watermark was not kept: it can
name a record that only one node has, and losing that node would then block every election.

## Fewer read rounds

Starting each read round 0.2 ms late saved about 0.2 of the active's 1.5 cores, and raised the median from 0.8–2.2 ms to 1.1–3.7 ms. It was not kept.
