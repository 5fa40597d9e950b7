# The black-box check of the final code

This repeats [0480](0480-black-box-check-with-three-clients.md), whose last run failed. Its author, a model, wrote none of the code under test.

**No run passed.** Run 26, on `868dabf`, had one violation in its three clusters: a copy of a block that had its three replicas. It is not traced.

## Set-up

Each run has three clusters of 13 virtual machines with 1 to 6 cores: clients, an overloading user, 2 metadata servers with routers, 3 journal nodes,
and 6 storage nodes in 3 racks.

| Cluster | Difference |
| --- | --- |
| Mixed | Replication 1, 2 and 3. Further Java, Go and Rust clients use a router on their machine. |
| Damaged | The same local router. Empty and old disks, and seven times a flipped bit in up to 400 replicas of one node. |
| Upgrade | Starts on 0.1.0 (`1304c9b`) with its client configuration. Under faults, its servers are upgraded by 2 minutes 11 s and its storage nodes by 4 minutes 16 s. It is finalized after 5 minutes. |

| Minutes | Faults |
| --- | --- |
| 0 to 5 | Overlapping random kills and pauses; full, one-way and partial partitions; delay, packet loss and slow disks. Power losses of two racks, a journal majority, and three times everything. |
| 5 to 7.5 | Only metadata machines and journal nodes fail. Finding K's partition comes twice, and no call of any client may fail in it. |
| 7.5 to 15 | Manual safe mode, 35 s without a server, overload, stalled reports, a hung disk, a full disk, the balancer, a node that is down past its repair deadline, a decommission and a rolling restart |

## Runs

| Run | Commit | Seed | Calls | Recorded faults | Violations: mixed | Damaged | Upgrade | With the final checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 24 | `bd9f51a`, whose product code is that of `8203699` | 24 | 2.71 million | 463 | 1 (P) | 3 (O) | 0 | 0 |
| 25 | `ab4949b` | 25 | 2.89 million | 443 | 98 (95 M, 3 N) | 5 (O) | 2 (N, Q) | 95 (M) |


In run 24 the overload lasted over two minutes instead of 25 s, because its first threads slowed the start of the others. In runs 24 and 25, one cluster refused the
rolling restart's failover, because its standby was still loading. A trial on one machine had 20 linearizability findings: the new clients
behind the local router had a umask, which explained each of them.

## Findings

| Id | Finding | At fault | State |
| --- | --- | --- | --- |
| M | With no server for 35 s, a local router ended a Go call's hold with `StandbyException`. Go then skipped its only address for 5 s, and 95 calls failed. | Product | Fixed in `7bd3172` |
| N | Java reads of an open file failed 18 to 24 s after a power loss had dropped its flushed bytes on every member. The nodes refuse a length below the recorded one until lease recovery. | Checker, which allowed 10 s | `dc90e2f` |
| O | The balancer's copies found corrupt replicas just before another fault's repair deadline. In run 24 each was repaired after 1.1 s. | Checker | `a1d0dde` |
| P | The balancer moved a block of replication 1 to a node 0.2 s before that node was killed | Checker | `a1d0dde` |
| Q | rclone returned a plain 404 when its router died between a lookup and an open. Its source sends that status for any error of the open. | Checker | `0b587fd` |

Finding K did not recur.

## Checker changes

| Commit | Change | Effect |
| --- | --- | --- |
| `fd8d515` | A killed process is down until it listens. The runs above record kills and power losses in the same way. | More lenient |
| `48357d3` | An upgrade run withholds Rust writes until no old storage node is left, and checksums, locations and Rust reads of several blocks until no old server is left | Fewer calls; the same checks |
| `48357d3`, `e59308d` | Clients behind a local router. A fault of a metadata machine's router permits them no failure. | Stricter |
| `e59308d` | A read may fail, with any message, while its file is deleted, overwritten or truncated (J). A first create or a rejected change permits nothing. | Both |
| `a1d0dde` | A corrupt replica's repair time starts at its detection. A source must outlast the clock tolerance. | More lenient |
| `0b587fd` | rclone's plain 404 is a failed call, and only its failed lookup a missing file | More lenient |
| `adee015` | A change no longer counts as waiting once any change has got a result | More lenient |
| `dc90e2f` | A read may fail to obtain a block's length between an `hflush` with a storage power loss and the next sync or recovery | More lenient |

Another model reviewed these. It found `dc90e2f` too wide, because the power loss of one node permits the failure. That is open.

## Simulator

| Commit | First seed | Seeds | Failed |
| --- | --- | --- | --- |
| `bd9f51a` | 60,000,000 | 75,000 | 0 |
| `ab4949b` | 60,100,000 | 100,000 | 0 |
| `adee015` | 60,200,000 | 120,000 | 0 |


## Open: `BlackBoxIT` usually fails on two cores

Its round ran nine times on otherwise idle 2-core machines, through `keelfs-blackbox local`: three times before `0b587fd` and `adee015`, and six times at `adee015`.
**One run passed, and seven failed.** The ninth had no result 13 minutes after its 20th fault, and its machine was released before we read its log.


| Finding | Runs | Cause |
| --- | --- | --- |
| Refused Go connections ([0493](0493-findings-of-the-last-checks.md)) | 0 | The test was wrong (`fd8d515`). Beside the load, a JVM takes up to 50 s to listen. |
| No block length in the first seconds (0493) | 0 | Not reproduced. Storage nodes now warm up that call. |
| A read that ends after a waiting change (0493) | 4 | Each traced case began as a safe mode or a failover ended. Reads then took 1.4 to 5.1 s, as long as the released changes did, probably queued behind them on the cold server. In one run, renewals had taken at most 0.2 s while those changes were held. `adee015` explains one run; in the others no change had its result yet. |
| Repair is late, for 130 to 501 blocks | 4 | In both traced runs the deadline fell into the start of a node with a replaced disk. One made about 50 copies a second, where P5 assumes 300. We did not profile it. |
| Q | 2 | Fixed in the checker |

We changed no limit or load to make it pass. Four earlier attempts gave no result: at least one because the fault injector waited only 15 s for an active server, which is fixed.

## Not tested

- Torn sectors, five journal nodes, clock jumps, backups, rollback, `declare-lost` and maintenance on separate machines.
- Slow, hung and full disks of journal nodes and metadata servers, and storage nodes with several volumes.
- The HTTP gateway, quotas, ACLs, the C++ client, and Go and Rust writes of more than one block.
- Overload that saturates a server's processors.
- An upgrade from any commit but `1304c9b`, and the planted bugs.
