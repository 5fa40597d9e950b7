# A rack's loss and a site's power loss at full size

Question 1 of [3540](3540-questions-for-separate-machines.md), on 2fd22d31. **No acknowledged file was lost, no operation failed, and nothing was copied or deleted needlessly.**
The checker rejected 2,228 opens in one slow boot, by a fault of its own ([below](#the-rejected-opens)). Two outage targets were missed.

## Method

95 million blocks of 4 KiB, so that repair can finish copies; 900 nodes; 3,000 clients, of which 300 are Hadoop's; 40,000 operations a second through six local routers; seed 52.
There were 13 AMD EPYC virtual machines: two metadata machines of 8 cores, three journal nodes of 2, four of 6 for 19 racks, one of 2 for the last rack, and three of 8 for the load.
Traffic crosses a user-space tunnel. A power loss kills the processes without closing their connections, and drops unsynced writes. The clients stay up.

```sh
O="--blocks 95000000 --block-size 4096 --seed 52 --interval 1 --fleet-hosts a,b,c,d,a,b,c,d,a,b,c,d,a,b,c,d,a,b,c,e"
bin/keelfs-bench fleet $O --config FILE --host a --state-dir DIR
bin/keelfs-bench load $O --cluster-conf DIR,DIR --clients 1000 --hadoop-clients 100 --rate 13334 --absent-nodes --block-ids FILE
```

| Real | Synthetic |
| --- | --- |
| Servers, routers and journal nodes, with their disks | A rack is one process. Its dataset replicas are a read-only file, so there is no scan of volumes. |
| The nodes' heartbeats, reports, orders, pipelines and copies | A node's changes are one synced log (`ChangeLog`). `DiskReplicaWriter`, the trash and the mark of a restarted open replica are not tested. |
| The Hadoop clients' bytes, which are read back at the end | A light client sends no bytes. It waits for three synced acknowledgements, and replaces the block after 3 s. |
| | No client opens a file of replication 1, because 89,665 such blocks are only in the lost rack. |

Besides the load's own checks, a separate program read all 900 logs. It compared each block's new and deleted replicas with the dataset's placement and the acknowledged files. It is not in the repository.

## Runs

One cluster went through all rows, in this order. Times are seconds. A light client's write can include several timeouts of 3 s, so the Hadoop clients' is the one to compare.

| Fault | Longest write: Hadoop; all | Longest read | First write after the last start (target 15) | Copy orders |
| --- | --- | --- | --- | --- |
| A rack loses power, and sends no reset (target 5) | **16.6**; 16.6 | 3.3 | | 0 |
| A cold restart without it, at 99.905% coverage | 9.8; 13.2 | 8.3 | | 0 |
| A kill without it | 0.6; 1.4 | 1.5 | | 0 |
| It returns | 0.8; 0.9 | 0.8 | | 0 |
| The site loses power; all start together, 14 s later | 37; 56 | 33 | **19.4** | 0 |
| Again; storage nodes, then servers, then journal nodes; one rack 45 s after those | 62; 72 | 68 | 11.1 after the journal nodes | 2 |
| Again, before the backlog had drained; storage machines last, 10 s apart | 72; 84 | 122 | 14.1 | 0 |
| The rack loses power again | 4.6; 6.2 | 3.4 | | 0 |
| It is declared lost, and repair starts at about 10,000 copies a second | 1.4; 1.5 | 6.4 | | Due |
| A cold restart during the repair | 11.5; 13.0 | 13.9 | | Due |
| A kill during the repair | 1.0; 1.1 | 3.3 | | Due |
| The site loses power during the repair; the rack returns 2 minutes after the others | 37; 119 | 42 | 13.5 | Due |

| The logs at the end | Count |
| --- | --- |
| Acknowledged files that must exist | 947,011, each with at least three replicas |
| Their blocks that lost a replica to a delete order | 47. Each such replica had an older stamp, from a pipeline's recovery. |
| Dataset blocks that were copied or deleted before the rack was declared lost | 0 |
| Dataset blocks that were copied afterwards | 2,299,368. Each had a replica in that rack, and was copied once. |
| Of those, trimmed after the rack's return | 308,231, each by one replica |

The two copies of the second power loss were due: both blocks had been closed by recovered pipelines, and only two nodes had ever finalized them.

## The misses

- The 16.6 s fit the dead first member of [2381](2381-dead-first-member.md). They were not traced again.
- In the joint start the server had replayed its log after 11.4 s, and the reports reached the threshold after 17.3 s. Five cold JVMs on six cores then stand in for 225 machines, so this says little about real nodes.
- In the last row, repair saturated the storage machines, and heartbeats took 3 s. Light clients' writes fell behind until the rack's return ended the repair. No node's replicas were copied for it.

## The rejected opens

While a quarter or more of the nodes had not started, an open could list a block without any location. That is the documented answer: the stream waits in its next open.
The load had never met absent nodes, and counted it as wrong. With `--absent-nodes` it now opens the file again, as a stream does; without that option it is as strict as before.
The last five rows ran with that change. The load prints five problems a second, and all 46 that it printed were of this kind.

## A rejected run

The first attempt had over 100 failed writes and about 400 copy orders before any fault. One storage machine lost 37% of its time to the host, and each of its processes synced replicas on one thread.
Hadoop's pipelines dropped those nodes. Light clients waited for them for 6 s, and the server recovers the lease of a block that has had only one, finalized, replica for 5 s.
The timeout is now 3 s, eight threads sync, and creating a replica takes no sync, as in a real store. That machine was replaced.

## Not shown

The repair ran for a sixth of the rack, and 1.9 million trims were still due at the end. No writer used `hflush` or `append`. The speed-ups that followed 2fd22d31 did not meet these faults.
