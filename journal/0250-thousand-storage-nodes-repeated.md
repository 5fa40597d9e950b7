# A thousand real storage nodes, repeated

**Problem.** [0063](0063-a-thousand-real-storage-nodes.md) ran 1,000 storage processes on code that has since changed, left 45 copies untraced, and
missed the memory target of a storage process.

**Set-up.** Commit 5b80c52, from the release archive, with default settings and `keelfs train`. 26 separate virtual
machines (AMD EPYC): 20 with 4 cores, each a rack of 50 storage processes; 2 metadata servers with 8 cores; 3 journal nodes
with 2; one client with 8. Their traffic passes through tunnels that use the machines' own cores, and some machines lost
up to 38% of their time to their hosts (steal time), so times are higher and noisier than on real hardware.

The data is 25,000 files of three 4 KiB blocks and one of 2 KiB, at replication 3 except for 1.5% at replication 1, and
2,000 files of one 2 KiB block. The last blocks are partial so that an append leaves a stale replica. The load is 48
unmodified Hadoop 3.5.0 clients with the generated configuration, in an open loop: 64 two-block creates and 320 reads a
second, with every byte checked. It reads only unchanged files of replication 3. Orders are taken from the storage nodes' logs,
and agree with their metrics. The driver scripts depend on those machines, and are not in the repository.

## Result

No violation. None of the load's 29,605 creates and 148,025 reads failed or was wrong, no node was declared lost, and only
nodes that had been killed or paused were found silent.

| Scenario | Result | Copies | Deletes |
| --- | --- | --- | --- |
| No fault, 40 s | Longest write 0.58 s (median 0.13 s), longest read 0.39 s | 0 | 0 |
| Active killed, 3 times | Write outage 0.38, 0.28 and 0.25 s; read outage 0.28, 0.18 and 0.13 s. See the note below. | 0 | 0 |
| S1: both servers killed and restarted, 3 times, with the page cache kept | Write outage 4.1, 4.0 and 3.7 s; read outage 2.5, 1.8 and 1.8 s. The log was replayed after 1.3 to 2.1 s, and coverage was reached within 2 ms of that. | 0 | 0 |
| S2: a rack is killed under load, is down during a cold restart and a failover, then boots one node every 0.5 s | Write outage 4.3 s and 0.51 s, and up to 1.5 s while the booting rack's processors were saturated. Safe mode ended at 99.94% coverage. The gate held up to 20,707 blocks. Reads of the 78 files with a block only on that rack waited for up to 70 s, and succeeded. | 0 | 4 |
| S3, first part: another rack is killed under load, and 1,279 files are appended to, truncated, overwritten or deleted | Every file had its new contents | 118 | 8,181 |
| S3, second part, without load: the servers restart, and that rack reports while all others are paused | The 319 deleted files were absent. Of the other files' blocks, 2,547 were refused as retryable, and 138 were listed, each with a current replica that the rack had on disk. No old replica was listed. | 0 | 714 |
| All 1,000 storage processes killed and restarted at once, without load | Healthy after 39 s. All 56,605 paths were then verified. | 0 | 0 |

**Failover outages** count the operations that were in progress at the kill or due in the next 3 s. Over the whole 40 s
around each kill, the longest writes were 2.67, 0.70 and 0.71 s. None of those overlapped a kill. The first belongs to a
slowdown of reads and writes that ended 1.5 s before it; no node logged anything, and **its cause was not found**.

**Memory.** The median storage process was 81.8 MB resident after its first scrape, and 84.7 MB after S3. The highest peak of
any of the 1,000 was 87.2 MB, so the 90 MB target holds.

**Heartbeat latency was not measured here**, because no metric exports it. The report storm below measures it.

## Every order

The expected orders were derived from listings of the volumes' files, the block lists that the client saw before and after each
change, and the client's log. They were matched by node, block and generation stamp. Each order was received once, and succeeded.

| Orders | Count | Cause |
| --- | --- | --- |
| Copies | 116 | A truncated block with a holder on the stopped rack. Only two nodes can copy its prefix, so the new block is written short. Exactly these 116 blocks had such a holder. The 45 untraced copies of 0063 fit this cause. |
| Copies | 2 | A write whose pipeline lost a member when the rack was killed, and was closed on two nodes |
| Deletes | 8,179 | Replicas of deleted, overwritten and truncated blocks, on running nodes |
| Deletes | 602 | The same on the stopped rack, after its return |
| Deletes | 112 | Stale replicas on that rack: 110 of appended blocks, and 2 of those two writes. They took 336 confirmations, three each. |
| Deletes | 6 | Blocks that the client abandoned when a rack was killed during their pipeline's set-up: 4 replicas in S2, 2 in S3 |

The appends needed no copy order, because the client replaced the missing pipeline member itself. At the end, the trash
directories held exactly the 8,899 deleted replicas, and the volumes exactly the 475,991 replicas that the server listed. Every
block had its target, on distinct racks.

## Earlier runs

| Commit | Run | Result |
| --- | --- | --- |
| 17e23df | The scripts' trial, with 50 processes on two machines | 395 reads failed or were short, because the script started the load before the files were written. Each was due before its file's create had returned. The final verification passed. |
| 17e23df | 1,000 processes: one cold restart, S2 and S3, without the final verification | No failed or wrong operation in 94,065. 121 copies and 8,960 deletes were expected from the changes. The other 3 copies and 10 deletes fit writes in progress at the rack kills; the client's log was off. |
| 3c83323 | 1,000 processes: three kills and one cold restart, then stopped in favour of the later commit | No failed or wrong operation in 74,483, and no order. Write outage 0.32, 0.26 and 0.25 s, and 4.0 s. The longest write without a fault was 1.4 s. |

The first cold restart of the second row had a **write outage of 7.1 s** and a read outage of 4.9 s, although the server accepted
writes after 3.7 s. Almost no write finished in the next 2 s. The cause was not found. The other six cold restarts under load took
3.7 to 4.3 s.

## The full-size report storm over the network

The benchmark's dataset of 95 million blocks, with its 900 synthetic nodes on twenty 4-core virtual machines (two machines in
0063). One metadata server at 5b80c52 and the three journal nodes shared an 8-core one. There was no client load and no log to
replay, and the page cache was kept. The server was killed and restarted three times.

| Restart | Checkpoint loaded | 99.9% coverage | Safe mode ended | Heartbeat p50, p99, maximum | Highest receive rate in 1 s |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.6 s | 13.3 s | 15.3 s | 10, 200, 262 ms | 2.2 Gbit/s |
| 2 | 2.4 s | 11.3 s | 13.4 s | 11, 136, 233 ms | 2.4 Gbit/s |
| 3 | 1.9 s | 8.9 s | 10.9 s | 9, 88, 146 ms | 3.1 Gbit/s |

Heartbeats are those of all nodes from the start of the process to the end of safe mode. No copy or delete was ordered, and no
node or volume was absent. The server received 2.5 GB in a restart, and its peak was 9.9 GB resident. The first start, before
these three, needed 23.6 s to load the checkpoint, and had every report by then.

**This still misses both the 10 s and the 20 ms target**, though 0063 measured 17 to 26 s and a p99 of up to 3.7 s. The set-ups
differ, so the gain cannot be credited to the code alone. The server's machine is now the likely limit: its 8 cores, which also run the
tunnel and the journal, were 91 to 99% busy at the height of the storm, while 19 of the 20 senders were below 25%, and all saw a similar p99.
It was not profiled. A plain file transfer from that machine to the senders averaged 3.8 Gbit/s, and the heartbeat p99 after the storm was 9 to
11 ms.
