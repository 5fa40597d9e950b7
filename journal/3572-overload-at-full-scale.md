# Scenarios and overload at 95 million blocks

Three virtual machines in turn, each with 32 AMD EPYC processors and 128 GiB. Each case ran on 598b69a9 and then on a later commit, once unless a count is given. So no difference in time is established.
**`late-rack` and `stale-replicas` pass with holder digests. `report-storm` failed three of five runs, and the return of three racks fails on both commits.**

Every command has `--blocks 95000000 --block-size 4096`, and all but `report-storm` have `--server-cores 0`.

| `bin/keelfs-bench` | 598b69a9 | Later commit |
| --- | --- | --- |
| `late-rack` | 309,308 copies as expected, no delete | 806c3a2e: the same |
| `stale-replicas` | 100 deletes for 100 old copies | 2fd22d31: the same |
| `report-storm`, with warm-ups of 5–15 s, five runs | All pass | 2fd22d31: **2 copies and 2 deletes of live blocks.** 806c3a2e and 3edd478c: one pass and **one failed write** each |
| Its heartbeat p99 after the restart; after the pause, ms | 35–102; 57–134 | 30–56; 54–282 |
| `mass-replication --event drain --warm-up 15 --interval 8` | Passes; the restart stops writes for 5.4 s | 2fd22d31: passes; 5.7 s |
| The same with `--event return --extra-replicas rack_copies` | **Two violations;** 9.0 s | 2fd22d31: **the same two;** 11.6 s |
| Call p99 in the first 8 s of the drain; of the return, ms | 347; 644 | 484; 477 |
| `throughput --no-search --mix ingest --rate 40000 --warm-up 20` | 54,100 calls/s, p99 48 ms | 806c3a2e: 54,000, 35 ms |
| `restart --mix ingest --rate 40000 --warm-up 30 --interval 20`: longest write before the fault; in it, s | 10.9; **48.6** | 2fd22d31: 16.6; **61.5** |
| Its replay, s | 8.8 | 9.8 |

## The report storm

The failed writes are [3571](3571-lease-lost-in-a-report-storm.md). **The two copies are not traced.** That run's logs were not kept, and four more runs at full scale had none, nor had seven with 1 million blocks on 200 nodes.
One guess: the resumed server placed two blocks while its few writable nodes were in two racks, and later moved a replica of each for the rack rule. That takes one copy and one delete for each block.

## The return of three racks

Some seconds after the restart, `fsck` counted blocks as waiting or lost, and none of the 37.7 million excess replicas had been deleted. No client operation failed, and nothing was copied.
By the code, the return is journaled only after the digests of all those blocks, at 150 µs of work in every 550 µs. Until then no trim starts, and `fsck` does not count a replica on a returning volume as present,
although new blocks are placed there. That cause was not confirmed, and the time until the return is journaled was not measured. The scenario waits 8 s for it here.

## A write-heavy load

40,000 `ingest` operations a second are at this machine's limit. In `throughput`, the active server's apply thread used 94% of a core in one sample, while 36% of the machine was idle.
`restart` adds Hadoop clients, and its writes fell behind before the fault. The replay took six times as long as under the `production` load, and the backlog then drained slowly.
It did drain under the unchanged load, within 101 and 124 s of the fault. No operation failed, and nothing was copied.

## Kerberos

`outage --warm-up 25 --interval 20 --rate 20000 --client generated --fault cold-restart --set security.mode=secure`, with 3,000 clients. **The restart has no figure.**
3edd478c served the load before the fault with a median of 4.0 ms and a p99 of 41 ms. Our timeout ended the run 37 s after that, before it had printed its row, so a slow recovery is not ruled out.
The benchmark of 598b69a9 failed before its fault, with a client that had not logged in.

## Rejected runs

Two `late-rack` runs failed at their start, because `stale-replicas` was creating the same ahead-of-time cache. Two Kerberos runs lacked `krb5kdc`.
The host withheld 443 core-seconds from the first `report-storm` and `stale-replicas` of 598b69a9, and up to 187 from any other group of runs.
