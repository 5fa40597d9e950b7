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
