# Streaming writes and hflush against HDFS

## Problem

With the window of six packets ([0432](0432-client-settings-for-dead-machines.md)), streaming writes were up to 23% slower than on HDFS, and
`hflush` was 6–14% slower.

## Profile

`perf` on the transfer threads of 32b373b, in two runs with one client:

| Share of samples | Where |
| --- | --- |
| 29–41% | The first touch of a new page-cache page, presumably a fault into the hypervisor |
| 11–12% | The rest of the file writes |
| 14–17% | Socket writes and the wake-ups that they cause |
| 8% | Socket reads |
| 3% | `sync_file_range`, once in 64 packets |
| 16% | Java code. The CRC intrinsic, our first guess, is about 1%. |

The first row depends on the machine's history, and explains much of the noise. On a freshly started machine 32b373b wrote 153 MB/s at
18 s of CPU per GB, and 152 MB/s with a window of 5 MiB. HDFS, run between the two, wrote 271 MB/s. Twenty minutes later the same
build wrote 314 MB/s at 6.8 s per GB. So the published gap was probably not the window's alone.

## Changes

| Change | Result |
| --- | --- |
| The volume's worker starts the writeback. The caller still does while the worker is busy with one, which keeps the final sync short on a saturated disk. | 314 to 378 MB/s with one client, and 745 to 765 with four (one run each, together with the next row) |
| Success acks are compared and encoded as bytes | `hflush`: 1,669 to 1,676 a second, and 7,098 to 6,851 with four clients. No measurable gain. |
| A short packet takes one read call instead of two | Not measurable either: 6,295 and 7,280 a second |
| More inlining in the first-tier compiler | Rejected: 7,059 a second, at 91.9 MB resident |
| The optimizing compiler | Rejected: 7,137 a second, at 112 MB. HDFS had 7,421 in that round. A second round was disturbed by other work. |
| Forward a packet before writing it, as HDFS does | Not tried. A reader could then see bytes that an earlier member lacks or has refused. |

## Result

`keelfs-bench stream --phases stream,flush --duration 3` at 05bcf95, alternating with HDFS 3.5.0, on 16 cores that also ran other work:

| Clients | Write, MB/s | HDFS | `hflush` a second | HDFS |
| --- | --- | --- | --- | --- |
| 1 | 293, 291, 290 | 280, 256, 284 | 1,792, 1,571, 1,526 | 1,736, 1,631, 1,497 |
| 4 | 743, 582, 603 | 523, 461, 490 | 7,998, 6,009, 6,236 | 7,876, 6,793, 6,295 |

The same on 16 reserved cores, with the disk still shared:

| Clients | Write, MB/s | HDFS | `hflush` a second | HDFS |
| --- | --- | --- | --- | --- |
| 1 | 299, 306, 295 | 246, 272, 266 | 1,615, 2,128, 1,700 | 1,550, 1,614, 1,646 |
| 4 | 645, 789, 671 | 526, 495, 559 | 7,454, 7,069, 7,177 | 7,540, 8,386, 8,612 |

The kernel's `net.core.wmem_max` was 4 MiB; the window fits 212,992 bytes too. Writes meet the target. **`hflush` with four clients still
misses it, by 1–17%**, at about the same CPU per call. The likely cause is that the three members write in turn.
