# Checkpoints on the journal nodes

## Problem

Uploads of several gigabytes share a disk with log syncs, and one slow node must delay neither.

## Decision

Each node is uploaded to at its own pace, and a write ends at a majority. Uploading in lockstep would read each chunk once
instead of three times, but a paused node would stall every checkpoint for a timeout.

A node trims only up to its *own* older checkpoint, and skips a gap in its log only when it has a checkpoint that covers it.
Every node is therefore a complete copy, and replacing all disks in turn needs no reasoning about which majority had which
checkpoint. The price is that a node that fell behind the trimmed log acknowledges nothing until it has copied the changed chunks.

## Measurements

Three nodes on one disk, so the disk takes three times the 200 MB/s limit; load average 11 to 15; one run. At 40,000 calls/s
an upload raised the p50 of a round from 0.58 to 0.79 ms, and the p99 from 2.0 to 4.9 ms. Fetching ran at 1.1 GB/s.

We expected syncing chunks in small pieces to remove that. A probe measured a 200-byte `fdatasync` beside three writers of
200 MB/s, in three alternating runs:

| Background | p50 | p99 |
| --- | --- | --- |
| None | 0.18–0.28 ms | 0.47–1.3 ms |
| One sync for 2 MiB | 0.26–0.34 ms | 2.9–3.9 ms |
| One sync for 256 KiB | 0.37–0.58 ms | 1.3, 1.7 and 15 ms |

Small pieces halve the p99 in two runs, worsen the median in all, and need eight times the syncs, which a hard disk cannot
deliver. Not adopted. Threads and connections are separate, so what remains is the device's queue; a lower
`journal.checkpoint-bandwidth` shortens it.
