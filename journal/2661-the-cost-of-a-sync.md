# The cost of a sync, and a bug of the padding

## Where the time goes

A trace of a member with the default window shows one `fdatasync` for data, checksums and header, and the three members sync at the same time. With 10 or 25 ms added,
24 MiB took 67 syncs, against a minimum of 65. So only the window [limits](2660-the-default-java-window.md) such a writer. Without a delay, a window took 1.7 to 3 syncs,
because the wait for the next packet was rounded down to 0 ms.

## Changes tried

One client, three nodes on four cores, and a virtual disk that other work kept busy. Its ext4 has no journal. Medians of 21 alternating runs; each row has its own workload.

| Change | Workload | Before | After | Verdict |
| --- | --- | --- | --- | --- |
| Wait at least 1 ms for the next packet of a window | 384 KiB window, MB/s; syncs for 24 MiB | 68; about 120 | 71; 67 | Kept, for the syncs |
| Start writeback after each 1 MiB instead of 4, on a volume with one writer | 7 MiB window at 0 and 10 ms, MB/s | 172; 120 | 159; 120 | Dropped |
| Write 64 KiB of zeros ahead of a log, so that its syncs save no new file size | `hflush` of 1,000 bytes a second | 438 | 459 | Dropped |

Three threads that only write and sync, in µs for each sync (medians of five):

| Bytes for each sync | Appending | After `fallocate` | Over zeros |
| --- | --- | --- | --- |
| 1,000 | 1,355 | 909 | 512–661 |
| 387,072 | 2,397 | 2,593 | 2,942 |

So preallocation does nothing for a window. For a log it promised a factor of two and gave 5–7%, and we did not find out why. It may gain more on a file system with a journal.

A small file spends about 6 of its 18 ms on the storage nodes, most of that in two syncs. The rest is the client and its three journaled calls, with cold code.

## Padding could become data

Reading the recovery for the third change showed a bug in the [padding of streams](1962-write-cpu-and-verified-reads.md), which no release has. Zeros do not change a CRC whose
register is 0, as it is after four bytes of 0xff. If a padded replica ended with such a partial chunk at a crash, recovery took the zeros up to the chunk's end for data.

A writer now durably removes the padding before it writes such a tail. A rule in the recovery would instead have had to drop zeros that a client did write.
46 of the 60 cases of `PaddedReplicaTest.paddingNeverExtendsTailWhoseChecksumIgnoresZeros` failed before the change. A chance match of a longer prefix remains, at 2⁻³² for each byte of the chunk.
