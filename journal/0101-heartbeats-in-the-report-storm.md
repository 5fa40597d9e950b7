# Heartbeats in the report storm

## Problem

Heartbeats have their own port and thread (I12), and yet their p99 was 178 ms in a full-scale storm, against 20 ms.

A histogram for every 200 ms, beside the server's safepoint log, showed two causes. All figures are from the probe of
[0100](0100-overlapping-the-restart.md), on a machine with other load (load average 40 to 55).

- **Collections.** They stop the heartbeat thread too. The storm allocated 2 GB/s, and each pause copied the 900 chunks
  (31 MB) that waited for a report thread.
- **The first heartbeats.** They are 13% of all samples, and arrive within 400 ms, together with 900 handshakes, in code that
  is not compiled yet. Afterwards all nodes stayed in phase, so one pause met most of a second's heartbeats or none.

## Changes

| Change | Pauses during the storm | Heartbeat p99 |
|---|---|---|
| Before: a heap that starts at 256 MB, 23 collector threads | Over 20, of up to 46 ms | 19–57 ms |
| A young generation of 512–600 MB, 8 collector threads, huge pages | 8–11, typically 10–14 ms | 12–21 ms; 18–50 ms in a busier hour |
| Chunks are applied on the thread that read them | 11, typically 3–6 ms | 18–25 ms, alternating with the 18–50 ms above |

With the last change a node's next chunk waits in its socket, which the collector does not see. We feared that a fixed
assignment of nodes to threads would leave a straggler; safe mode ended after 6.4–6.6 s against 6.3–6.6 s. The longer pauses
that remain, up to 38 ms, are mostly the time to reach the safepoint: a thread that must stop was not on a processor.

Two changes were not measured alone. Each node now picks a random phase for its heartbeats after it connects; both sides of
the last comparison had that. And frames are parsed from a reused array: protobuf copies a direct buffer to a new array
first, so half of the storm's garbage was that copy.

## Result: still missed

With clients on the same machine, the p99 is far higher than in the probe: 64 to 82 ms in three `restart` runs, and in two
`report-storm` runs 256 and 496 ms after the restart, and 120 and 108 ms after the pause. No node came near the 10 s after which it
counts as silent. The second storm was traced, with the heartbeat thread's `schedstat` and the safepoint log.

- **After the restart** no collection ran during the first heartbeats. In those 0.9 s the thread ran for 320 ms and waited for a
  processor for 100 ms. It may have spent part of the rest blocked on class initialization; we did not confirm that. Later it waited
  for a processor longer than it ran. Handshakes on another thread are the next thing to try.
- **After the pause** collections took up to 156 ms. Those snapshots replace known ones, and we suspect the chunks that a
  sweep keeps on the heap.

**It has become worse at 10 million blocks:** 87 to 195 ms in three restarts at `57a3fbd`, against 15 to 22 ms before this work, and
29 to 44 ms at 30 million blocks at `59c5915`. The changes of this entry came after `59c5915`, as did accepting connections in
batches of 512 and a heap that is touched at the start. We have not bisected it, so the gains
that the probe showed without clients may be losses with them.
