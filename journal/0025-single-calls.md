# Every call, from one client

## Problem

Throughput figures hide a call that is slow on its own, or only on a large input. `bin/keelfs-bench calls` times each call of one
unmodified Hadoop client on an otherwise idle cluster, and then the largest inputs of the dataset.

## Measured

One run each, on a shared 32-vCPU AMD EPYC VM. Its load average was between 10 and 70, and higher for HDFS than for the small
KeelFS run, so these figures can show a large gap but support no ratio. The small calls are medians of 300.

| Call | HDFS, 100,000 blocks | KeelFS, 100,000 blocks | KeelFS, 95 million blocks |
| --- | --- | --- | --- |
| Stat, ms | 0.57 | 0.49 | 0.32 |
| Open, ms | 1.14 | 0.46 | 0.47 |
| List 900 entries, ms | 1.70 | 1.14 | 2.47 |
| Summarize 900 entries, ms | 0.75 | 0.48 | 0.34 |
| Get attributes, ms | 0.36 | 0.45 | 0.25 |
| Mkdirs, rename, delete, concat, truncate and attribute changes, ms | 2.6 to 4.2 | 0.9 to 1.2 | 1.2 to 1.6 |
| Create, write 1 KiB and close, ms | 17.6 | 7.7 | 18.3 |
| Write a file of 10,000 blocks, s | 58 | 39 | 85 |
| Open that file, ms | 124 | 51 | 82 |
| List the largest directory, s | 0.005 (1,083 entries) | 0.004 | 2.5 (1,000,004 entries) |
| Summarize the dataset, s | 0.025 (31,578 files) | 0.005 | 3.6 (30 million files) |
| Delete the dataset, s | 0.041 | 0.010 | 3.4 |
| p99 of a change every 5 ms, before the delete, ms | 6.1 | 2.2 | 7.6 |
| The same in the 10 s from its start, ms | 159 | 3.4 | 217 |

HDFS was not run at the larger size.

## What it found

The client is an ordinary user, so a summary or a delete first checks every directory's permissions
([0020](0020-inode-rows-and-indexes.md)). I had counted on skipping the directories that hold only files, but a directory with
one subdirectory is walked whole, and the check of 30 million files takes 3.6 s. That is longer than the generated client
configuration's RPC timeout of 1 s, which this benchmark raises. Each retry would have started the check again, so the summary
would never have returned. A retry now takes over the running check.

Linking each directory's subdirectories in a list of their own would skip the files altogether. It needs 12 more bytes in a
directory's row, and was not built.

## Open

The p99 of 217 ms during the delete of 30 million files misses the target of 5 ms. It is one run at a load average near 60, and
the cause was not found. The permission check and the reclaim are sliced; the delete orders for 280 million replicas start in the
same period.
