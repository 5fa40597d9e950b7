# Real clients through failovers, partitions and finalization

An independent tester (a model) ran these on real processes, once each, and changed no code. They close gaps that the entries on ports, partial opens and Go calls name.

| Case | Result |
| --- | --- |
| Generated configuration with Hadoop 3.5.0 and 3.3.6 (both with `-ea`) and deltalake; rclone on all three ports | No failed read. |
| About 5,000 Java streams, most with a prefetch size of 1 or 2 blocks, through overwrites, renames, truncates, appends, failovers and kills of both servers | None mixed two versions. On the shared port, none failed on a file that was unchanged since its open. |
| Among them, about 1,600 that override the generated prefetch size | 8 failed on such a file. `PrefetchOverrides` is in memory, so each failover is suspected to repeat the failure of the first stream. On a4c0e4ef, 67 of about 700 failed without a failover. |
| `-ea`, and a truncate and an append with `NEW_BLOCK` under an open stream | `AssertionError` in `LocatedBlocks`, with both Hadoop versions, and on a4c0e4ef too. |
| Appends of random lengths with Hadoop 3.3.6 | The client refuses its own packet at the block's end. The same three appends fail on a4c0e4ef, and none with 3.5.0. Not compared with HDFS. |
| Six Go clients, 93,000 changes, a router cut off for up to 47 s, a failover and kills of both servers | No change ran twice or was dropped. One call failed after 30 s with `RetriableException`. |
| Finalization beside routers of a4c0e4ef | Refused for a server's router, for a local router, after a failover, and for 30 s while the local router was paused. |
| Those routers after finalization | Both servers refuse them. Each holds a new client for 30 s, which only its own code could change. Java, Go and Rust then use the next address, and Go without one fails. |

**Not tested.** libhdfs3, streams before finalization, an old router that links at the instant of finalization, and a Go change whose reply was certainly lost: the partitions were not timed to a call.
