# A storage node in 90 MB

## Problem

A thousand real storage nodes must fit on a few test machines. The first version peaked at 136 MB resident under
`keelfs-bench stream`, with a live heap of only 8 MB. `pmap` and native memory tracking showed the rest: the optimizing
compiler's arenas, which `malloc` kept after use, and the JDK's class archive, which address randomization relocated into
private pages.

## Steps

Peak resident size of the largest of three nodes over all benchmark phases, one run each. Runs repeat within about 2 MB.

| Options, added to the row above | Peak |
| --- | --- |
| Serial collector, 12 MB initial heap | 136 MB |
| `ArchiveRelocationMode=0` | 132 MB; 9 MB of the archive also become shared between processes |
| `TieredStopAtLevel=1` | 97 MB |
| `TrimNativeHeapInterval=1000` (without the row above: 122 MB) | 90 MB |
| 8 MB initial heap, `MinHeapFreeRatio=20`, one event loop fewer | 88 to 90 MB, with four clients instead of two from here on |
| Netty's unpooled allocator | 86 to 87 MB |

No measurable gain: `-Xshare:off`, less inlining and a smaller young generation. Each further writer adds two threads and a
buffer, so 32 clients on three nodes cost about 7 MB more.

We expected the first-tier compiler to ruin checksum speed. It has the CRC32C intrinsic too: 17.5 GB/s against 30.7 GB/s
over 512-byte chunks, which is 0.025 s more per gigabyte on a path that costs over 1 s in the kernel.

The inventory takes 24 bytes a replica, in immutable pages of 64 rows, so that a report snapshot copies only the page
list. A node with 300,000 replicas is not small: it peaks at 162 MB, because the garbage of the start-up scan grows the heap.
