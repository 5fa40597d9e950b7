# The tail at 40,000 operations a second

## Problem

The target is a p99 of 5 ms and a p99.9 of 20 ms, also under disturbances. At 10 million blocks the p99 was 7.9 ms with none,
146 ms in a checkpoint on the active and 272 ms in a large delete. We suspected the disk. Profiles of the apply thread and
collector logs showed that most causes were elsewhere.

All figures here and in 0151 to 0154 are from one 32-vCPU virtual machine on which builds and tests ran at the same time
(load average 20 to 110, up to 4 cores stolen by the host). They show large effects only. `docs/performance.md` has the
figures from an idle machine.

## Causes

| Cause | Evidence | Change | Effect by itself |
| --- | --- | --- | --- |
| Every read waited for the sync of unrelated records | See [0151](0151-reads-and-the-commit-gate.md) | Rounds without records for reads | Not measured alone |
| Delete orders for up to 900 nodes left in one task, twice a second | Sends and their encoding in the apply thread's profile; by arithmetic 7 ms a pass | 4 orders a millisecond, 20,000 slots a pass | With the row above and the collector options: steady p99 7.9 to 3.9 ms |
| The audit log printed by reflection, which loaded protobuf descriptors | In the apply thread's profile at an operator's first action | Plain formatting | Not measured alone |
| A checkpoint encoded leases, open blocks and the roster on the apply thread | 35 and 45 ms in two profiles | The apply thread only copies references (`captureSection`) | With the heap touched in advance: p99.9 in a checkpoint on the active 30 to 11–13 ms |
| Chunk syncs delayed log syncs | See [0154](0154-pacing-checkpoints.md) | Slower uploads, in turns | There |
| Page faults inside young collections | A third of the pauses took 10 to 33 ms, the rest 4 ms | `AlwaysPreTouch`, which adds 25 ms to a start | All pauses under load 3 to 7 ms (one run, with `-Xms1g`) |
| 2 MiB chunks were humongous objects | A journal node collected ten times a second in a checkpoint | 8 MiB regions | Not measured alone |
| All nodes computed a digest at the same moment, every 50 s | A write of 0.62 and 0.64 s in that interval of two runs, with reads unaffected | A random offset | Longest write 0.03 s. The synthetic nodes share threads, which magnified it. |
| Reclaim slices followed each other after 1 ms | The median call in a delete took 2.5 ms | A pause of 4 ms; 30 million files now take about half an hour to reclaim | Median 1.4 ms (and 3.9 ms in a run with 4 cores stolen) |
| The load generator outgrew the half of its heap that was touched in advance | A p99 above 200 ms at the same step of two runs | All of it is touched | 42 and 52 ms at that step. This fixes the harness, not the server. |

A snapshot also read its chunks through a heap `MemorySegment`. Compiler threads ran for seconds after the first checkpoint,
which suggests that this invalidated the compiled table accesses. It now uses a `ByteBuffer`; the effect was not isolated.

## Failed attempts

- **ZGC** for the metadata server: a p99 of 29 ms at 105,000 calls a second and 100 ms at 220,000, against G1's 10 and 42 ms.
- **Two collector threads** instead of eight: pauses of 5 to 21 ms.
- **A 3 GB young generation**: 24 against 42 ms at 220,000 calls a second, and nothing at lower rates. It does not fit the memory target.

## Result

95 million blocks, `throughput --no-search --disturb`, p99 / p99.9 in ms. The first run lacks the digest offset.

| Phase | Before | Run 1 | Run 2 |
| --- | --- | --- | --- |
| No disturbance, two intervals | 7.9 / 11 | 5.4–6.0 / 8–10 | 8.0–14.7 / 15–24 |
| A standby's checkpoint | 32 at 10 million blocks | 7.3 / 20 | 7.1 / 11 |
| A checkpoint on the active | 66 / 112 | 6.8 / 11 | 7.4 / 13 |
| Loss of a journal node | 9.4 / 13 | 10.6 / 20 | 7.3 / 15 |
| The first 5 s of a repair | Not measured | 40 / 82 | 22 / 52 |
| Deleting a million files | 197 / 418 | 17 / 24 | 7.0 / 10 |

"Before" is from an idle machine. Run 1 had 3 to 4 cores stolen in its last two phases, and run 2 began at a load average of 110
and was ended by a time limit after its last phase, before it printed its violation count. Run 1 had no violation.
Neither meets 5 ms. Opens, which wait for no disk, have nearly the same p99 as all calls, so what remains is mostly
[waiting for a processor](0153-the-scheduler-and-pinned-threads.md).

The repair phase was not profiled. It contains the census, about 3,500 first copy orders, and the synthetic nodes starting their
copy threads on the same machine. It decommissions a node instead of losing one, so that every read still has an answer,
and limits the synthetic nodes to 100 MB/s in all, so it says nothing about a repair's steady stream of completions.
