# Hadoop 3.3 and 3.4 could not append behind a short block

**Found by** an independent tester (a model).

**How it showed.** After a truncate inside a block and one append, every append past the next block's end failed with "BlockSize < lastByteOffsetInBlock" or "The last block for file is full".

**Cause.** A truncate seals the block that it cuts, so the next block starts at any offset. Before 3.5, `DFSOutputStream` takes the file's length modulo the block size for its position in a reopened block.
It then sends chunks of the wrong size until one ends at a multiple of 512, and overruns the block if none does. A concat, a multipart upload, `NEW_BLOCK` and a restore leave such blocks too. No request names the client's version.

| Option | Result |
| --- | --- |
| Reopen only at a multiple of the block size | Not built. Every later append would add a block, so a log of Hadoop 3.5, which works today, would end at 10,000 appends. |
| State another length in the reply | Not built. `getPos` would be wrong. |
| Copy the cut block, and append to the copy | Not built. It fails open streams, and helps only after a truncate. |
| Reopen if the wrong chunks reach a boundary, which holds if gcd(length, 512) divides the offset | At most nine new blocks, since each has a further factor of 2 in its offset. But a flush that ends at a boundary first derails the client. |
| New blocks until the file has 32 spare ones, and then that rule | Chosen (`AppendAlignment`). |

With real clients, 24 truncated files of 1 MiB blocks got small appends and then one past a block's end. No file had a wrong byte, or more than 40 blocks.

| Small appends | The last one | Failed with 3.3.6 | 3.4.3 | 3.5.0 |
| --- | --- | --- | --- | --- |
| 2 | With or without 300 flushes | 0 | 0 | Not run |
| 60 | Without flushes | 0 | 0 | Not run |
| 60 | With 300 flushes | 6 | 6 | 0 |

**Cost.** Up to about 40 small blocks for each cut.

**What remains** is the last row, and a `dfs.bytes-per-checksum` other than 512.

**Tests.** `AppendAlignmentTest`; `reopensOnlyBlocksInWhichAnyFlushIsSafe` is expected to fail.
