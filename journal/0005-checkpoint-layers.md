# Checkpoint layers instead of a long replay

## Problem

The first full-scale cold restart had a write outage of 16.6 s against a target of 10 s, and 9.3 s of it was the replay of
900,000 records. We had guessed 2.5 µs a record, and set the checkpoint interval to 400,000 records from that guess.

A profile of the replay alone (893,000 records in 6.3 s, 7 µs each) showed no hot spot in our code. Parsing was 12%. The
rest was dependent cache misses at about 300 ns each: the parent's row, names along the sibling tree, usage totals of up
to nine ancestors, and the retry cache's index.

## Options

| Option | Expected | Verdict |
| --- | --- | --- |
| Parse on another thread | 12% | Too little |
| Prefetch for a batch of records | Perhaps 2x, since most misses depend on earlier ones | A second copy of every edit's access pattern |
| A prefetching thread | Little: on this processor, cores in different complexes share no cache | Not tried |
| Checkpoint four times as often, whole chunks | 4x | Scattered changes dirty nearly every chunk of the inode and index tables, about 3 GB, so four disks would write over 100 MB/s for ever, and one checkpoint would take longer than its interval |
| Store the changed 128-byte lines as a layer, and checkpoint four times as often | 4x | Chosen. Applying a layer is `memcpy` on all cores: in effect a parallel, physical replay. |

Layers alone would grow without bound, and a periodic full checkpoint would bring back a long backlog while it is written.
So each checkpoint also rewrites one eighth of the changed chunks, in rotation. A chunk records how many of the newest
layers apply to it, which lets a densely changed chunk be rewritten out of turn.

One cumulative delta per checkpoint was the simpler alternative. By our arithmetic it writes about twice as much, because
each line is written again in every checkpoint until its chunk is rewritten.

## Result

On the full dataset, on a loaded 32-vCPU machine, one run each: the same 893,000 records took 6.3 s to replay. As a
checkpoint they added 581 chunk files (1.2 GB, against 7.7 GB for the whole), and the load took 2.3 s, against 2.3 to 2.8 s
without them. The interval is now 100,000 records. `docs/performance.md` has the effect on the outage.

## Left as it is

- Opening a snapshot serializes the leases, open blocks and roster on the apply thread: 58 ms at full scale the first time,
  while that code is interpreted. A standby's clients do not notice. An active without a standby stalls for that long at
  each checkpoint.
- If changes come so fast that the standby needs more than one interval for a checkpoint, the active writes checkpoints
  too, and the two servers' chunks displace each other on the journal nodes. This wastes bandwidth, up to its limit.
- With every node on one disk, p99 at 42,000 calls a second is 32 ms while checkpoints run and 8 ms while they are
  suspended. ZGC instead of G1 gave 26 ms, so it is not the collector. We suspect that chunk syncs delay log syncs, and have
  not confirmed it. Checkpoints are now four times as frequent, so this may be a cost of the change.
