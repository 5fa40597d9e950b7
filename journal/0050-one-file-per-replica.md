# One file per replica, with two header slots

## Problem

`close` and `hsync` must sync data, checksums and directory entries on every member (I5). A later torn write must not
invalidate saved bytes (I6), although it rewrites the checksum of the last partial chunk. And a node with 300,000
replicas must list them in seconds, so it cannot open each file.

## Options

Timed with a throwaway script: 600 interleaved 4 KiB replicas for each layout, median, on ext4 without a journal on a busy
32-core machine.

| Layout | Syncs at close | Time |
| --- | --- | --- |
| A data file and a checksum file, renamed to another directory, as in HDFS | 2 files, 2 directories | 2.02 ms |
| One file; the rename after the sync is only a hint | 1 file, 1 directory | 1.50 ms |
| One file, created ahead of time in a batch (chosen) | 1 file | 0.53 ms |
| An append-only log of many replicas | 1, shared | Not built: it needs compaction, an index, and its own trash |

The name of a finalized file has its stamp and length, so the scan only lists directories: 300,000 replicas on 12 volumes
are listed 1.0 to 1.2 s after the node's first log line (two runs, in memory, so a disk adds its reads of 192 directories).

## Wrong guesses and near misses

- **Rename first, then one sync for both.** A crash between them leaves a finalized name on garbage, and the scan trusts
  names. So the header is the truth, the rename follows the sync, and an open name makes the scan read the header.
- **A header can reach the disk before its data**, because one sync covers both. Recovery therefore verifies the bytes
  between the two slots, and falls back to the older slot. That alone would mistake bit rot for a torn tail, and silently
  shorten saved data. After each sync the header is copied, unsynced, into the other slot: two equal slots prove that the
  sync finished, and damage below them is reported as corruption.
- **A process crash between a packet's data and its checksums** invalidates a chunk whose first part was already flushed.
  Data is written first, and recovery looks for the prefix of the chunk that matches the old checksum.
- **Truncated bytes can come back.** Recovery finalizes a replica short, an append reopens it, and the power fails: the old
  tail is checksum-valid again. The truncation gets its own sync, only when there is something to truncate.
- **A failed `fdatasync` is not retried.** Linux may drop the dirty pages and report success next time, so the replica
  falls back to its saved length.
- **A reader that sees a bad checksum may hold a file that was just replaced.** It marks the replica corrupt only if the
  same range fails again in the current file, under the block's lock.
- **Fences are not persisted.** A restart drops the fence, and the second step of recovery then fails and is repeated.
  That saves a sync, and absent replicas need no record.
- **A fence verifies the whole replica.** Recovery keeps the longest replica and makes the others stale, so without this
  one rotten sector in the longest would have been enough to lose the block.

## Can the test fail?

`ReplicaCrashTest` ends the process, or cuts the power, between any two disk operations. It passed 5,000 seeds at once,
which proves little, so we removed one protection at a time and ran its default 300 seeds.

| Removed | Failing seeds |
| --- | --- |
| Discarding bytes beyond the length before a resume | 203 |
| Directory sync after leaving a finalized name | 127 |
| Search for the flushed prefix of a chunk | 125 |
| Alternating the slots | 101 |
| Directory sync after a copy's rename | 71 |
| Directory sync for a newly created file | 13 |
| Directory sync for spare files | 11 |
| Verifying the newer slot's data | 9 |
| Directory sync at start-up | 3 |
| File sync of open replicas at start-up | 1 |
| Sync after the truncation | 0; a directed test was added, and fails on 42 |
