# Reading against mapping the checkpoint

## Problem

Loading the checkpoint is the first long step of a cold restart. Mapping it looks free.

## Measurement

A probe loaded 2,000 chunk files of 2 MiB (4.2 GB) and checked each CRC32C, then made 3 million dependent random reads,
as path lookups and report validation do. Three alternating runs on a 32-vCPU virtual machine with other load (load
average 17 to 38), so the ranges are wide.

| Method, 32 threads | Page cache dropped | Page cache warm | One random read afterwards |
| --- | --- | --- | --- |
| `read` into huge pages | 1.47–1.59 s | 0.60–0.69 s | 276–383 ns |
| `O_DIRECT` into huge pages | 1.05–1.41 s | as when dropped | 302–346 ns |
| `mmap(MAP_PRIVATE)` | 1.53–1.95 s | 0.07 s | 490–648 ns |
| `read`, one thread | 6.95 s | | |

Parallel reading and first touch, by itself, is worth 4.5x.

## Decision

Plain `read`, on all cores.

- Mapping wins only with a warm cache, by 0.6 s, and then makes every table access 1.6 to 2 times slower for the life of
  the process, because file pages are 4 KiB. It would also cost a page fault on the apply thread at each first write, and
  tie the live state to cache files that checkpoints delete.
- `O_DIRECT` gains about 0.3 s from a cold cache and loses 0.6 s from a warm one, which is the usual case after a
  process crash. On a disk slower than this one (3 GB/s) it would lose far more. We expected it to win clearly; it does
  not.

Neither loser was built into the product: the probe decided it, and no operator would want either.
