# Why repair sometimes missed its bandwidth

## Problem

`bin/keelfs-bench repair --nodes 5 --bandwidth 100MB` reached 71% of the configured bandwidth in one run of six on a 32-core
machine. [0042](0042-census-and-scheduler.md) suspected the shared disk. On an 8-core virtual machine the same build reached 44 to
50% in seven runs of seven, with the disk almost idle and 3.3 cores in the kernel.

## Cause

A profile put 40% of the storage nodes' processor time in the garbage collector, two thirds of it in page faults. Each piece
waited on the heap for the bandwidth limit, at both ends. The young generation is 2.4 MB, so the piece was promoted, and the serial
collector expands the old generation rather than collect it. The heap grew to 990 MB in one repair, with 5 s of pauses in 12 s. A
fresh page is slow on a virtual machine, and how slow depends on the host. That fits the single 71% run, whose logs are gone.

## Steps

8-core virtual machines, with 8 clients working.

| Build, each added to the row above | Share of the bandwidth | Pauses of one node | Its heap |
| --- | --- | --- | --- |
| Before | 44 to 50% | | |
| Windows in bytes ([0120](0120-small-block-repair.md)) | 75% and, under the profiler, 42% | | |
| Wait for bandwidth before the read and before the request | 48 to 51% | 5.3 s | 990 MB |
| (Pieces of 64 KiB instead of 256 KiB; not kept) | 47% | 5.7 s | 590 MB |
| Reuse the buffers that cross threads | 73, 85 and 85% | 1.9 s | 100 MB |
| A full collection when the heap grows (`HeapTrimmer`) | 87 and 89% | 2.0 s | 25 MB |
| (`-Xms64m -Xmn32m`; not kept, because a small node must fit in 90 MB) | 93 to 95% in six runs | 0.3 s | 60 MB |

Waiting earlier gained nothing by itself: a piece that only crosses threads is still alive at most collections.

## What is left

The final build reached 90 to 94% in five runs on one machine. On another it reached 89 to 92% in five runs, and then **56 to 81%
in seven**. That machine had become slower: writing the blocks took 19 to 29 s instead of 17 s, and the hypervisor withheld 10 to
17 s of processor time in four of the six runs for which we recorded it. The run at 78% lost less than 1 s, so that is not the whole
explanation. Four nodes at 100 MB/s leave 8 cores little slack. Every run met the stated time.

Protobuf still copies each piece to the heap once at each end, which causes the remaining pauses. Borrowing the buffer instead
would gain about 3 points, going by the last row, and a buffer that is reused too early would store another block's bytes under
valid checksums. We left it.
