# Storage faults on separate machines, beside HDFS

## Problem

The storage rows of the outage matrix had run on one machine, or with a throwaway driver, and never beside HDFS or with a failover.

## Method

- **Machines.** Fourteen virtual machines with a tunnelled network, whose speeds differ by up to 2x: nine 2-core storage nodes in three
  racks, each with two loop-mounted ext4 volumes; two metadata machines of 2 cores (4 in a second set), each with a router and a journal
  node; a third journal node; and two client machines. `wmem_max` and `rmem_max` are 212,992. A script runs the systemd units' commands
  as root and restarts them as the units would.
- **Load.** `keelfs-bench outage --cluster-conf DIR --interval 1 --timeout 80s` runs nine writers and nine readers of each of the six
  clients. A second one adds `--client generated --sessions 1 --ingest-writers 6`, which writes 128 MiB blocks at 70–150 MiB/s. Two to six
  faults follow each other on one cluster, at least 25 s apart.
- **Faults** last 25 s: SIGSTOP; `fsfreeze` of one volume; 10 reads and 10 writes a second on each of two volumes; dropped packets of the
  data and copy ports; and SIGKILL with all packets dropped. Restarts are 10 s apart, after `admin wait-healthy` for up to 8 s; on HDFS they
  are 12 s apart, with `-shutdownDatanode upgrade`. A failover is a SIGKILL of the active, 1 or 2 s into the fault or the second restart.
- **HDFS 3.5.0** has a quorum journal, ZKFC with checks every 200 ms, `synconclose`, heartbeats of 1 s, avoidance of stale (3 s) and slow
  nodes, and its default data timeouts. Its `generated` client has KeelFS's client settings. "HDFS, 3 s" sets the DataNodes' and that
  client's socket timeout to 3 s, and runs no other client, so its load is lighter.
- **Orders** come from the storage nodes' logs, and are judged by the replica files, trash included, at the end. The benchmark's own
  `needlessOrderCount` counts nothing with `--cluster-conf`.

## Results

Seconds of the longest operation, on ab4949b. One run each of the hang with a failover and of the dead machine is on 868dabf.
From 25 s on, the operation waited for the fault's end and then for a TCP retransmission or
the client's timeout, so a longer fault would give a larger figure. "fail" counts failed and unfinished operations. "Ingest" is the rate from
10 s into the fault over that of the 10 s before it. That baseline varies by 2x, so the column cannot resolve the target of 80%. Empty cells
were not measured.

| Fault | System | Runs | Generated: write | read | 128 MiB writer | Default Java | Rust | Go | Ingest, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | KeelFS | 2 | 0.2 | 0.1 | 0.2 | 0.2 | 0.2 | 0.2–0.3 | 105–118 |
|  | HDFS | 1 | 0.3 | 0.1 |  | 0.5 | 0.7 | 0.3 |  |
| Process hangs | KeelFS | 2 | 3.0–3.2 | 0.1–1.4 | 4.0–4.3 | 2.5–2.8 | 2.3–2.4 | 2.0–2.1, 5–6 fail | 92–107 |
|  | HDFS | 1 | 26 | 3.0 |  | 26 | 26 | 25 |  |
|  | HDFS, 3 s | 1 | 18.3 | 3.0 | 14.5 |  |  |  | 102 |
| Process hangs, failover | KeelFS | 3 | 2.3–5.9 | 1.4–2.4 | 3.8–6.4 | 2.6–5.9 | 2.0–3.2 | 1.8–4.5, 1–3 fail | 65–99 |
|  | HDFS | 1 | 26 | 3.2 |  | 26 | >80, 53 fail | 26, 84 fail |  |
| One disk hangs | KeelFS | 2 | 2.6–5.4 | 0.1 | 0.2–0.3 | 2.6–3.5 | 2.3–2.6 | 0.2–10.2, 0–1 fail | 80–104 |
|  | HDFS | 1 | 26 | 0.1 |  | 25 | 25 | 25 |  |
|  | HDFS, 3 s | 1 | 21 | 0.1 | 18.1 |  |  |  | 97 |
| One disk hangs, failover | KeelFS | 2 | 3.3–3.5 | 0.2–1.0 | 3.6–6.3 | 2.5–3.7 | 2.3–3.2 | 9.2–10.3, 1–2 fail | 81–89 |
|  | HDFS | 1 | 25 | 1.7 |  | 25 | >80, 43 fail | 25, 96 fail |  |
| 20 IOPS | KeelFS | 2 | 2.3–2.4 | 0.1–0.2 | 0.4–4.6 | 2.3 | 2.3–2.4 | 9.8–10.1, 0–4 fail | 95–107 |
|  | HDFS | 1 | 25 | 0.1 |  | 25 | 25 | 25 |  |
|  | HDFS, 3 s | 1 | 15.3 | 0.7 | 20.3 |  |  |  | 84 |
| 20 IOPS, failover | KeelFS | 2 | 2.5–2.7 | 0.1–0.3 | 4.8–4.9 | 2.5 | 2.7–2.9 | 10.1–10.2, 2 fail | 71–123 |
|  | HDFS | 1 | 38 | 0.9 |  | 37 | >80, 35 fail | 36, 102 fail |  |
| Data path cut | KeelFS | 2 | 16.5–16.6 | 1.3–2.5 | 16.9–17.0 | 30–36 | 28–36 | 28–36, 2–5 fail | 114–143 |
|  | HDFS | 1 | 26 | 3.0 |  | 36 | 28 | 36 |  |
|  | HDFS, 3 s | 1 | 24 | 6.0 | 19.5 |  |  |  | 72 |
| Data path cut, failover | KeelFS | 2 | 6.5–17.4 | 1.3–2.5 | 3.3–16.6 | 29–30 | 28 | 28, 0–1 fail | 77–98 |
|  | HDFS | 1 | 28 | 4.5 |  | 31 | >80, 23 fail | 28, 78 fail |  |
| Machine dies | KeelFS | 2 | 2.2–16.4 | 1.3–3.8 | 2.8–17.1 | 36–60 | 36 | 36, 8–14 fail | 117–167 |
|  | HDFS, 3 s | 1 | 18.4 | 6.0 | 8.9 |  |  |  | 78 |
| Machine dies, failover | KeelFS | 2 | 2.6–18.4 | 1.3–2.5 | 1.5–4.8 | 36 | 28–36 | 36, 12 fail | 72–140 |
|  | HDFS | 1 | 30 | 3.2 | 19.5 | 40 | >80, 29 fail | 36, 105 fail | 102 |
| Rack dies | KeelFS | 2 | 16.8–17.2 | 1.4–2.5 | 5.3–17.3 | 36 | 36 | 36, 17–18 fail | 56–98 |
|  | HDFS | 1 | 31, 2 fail | 7.0 |  | 70 | >80, 6 fail | 36, 8 fail |  |
|  | HDFS, 3 s | 1 | 20 | 9.0 | 24.2 |  |  |  | 55 |
| Rack dies, failover | KeelFS | 2 | 17.4 | 2.5–3.8 | 17.3–18.5 | 60 | 36–>80, 0–2 fail | 36, 17–18 fail | 57–86 |
|  | HDFS | 1 | 31, 2 fail | 4.5 |  | 75 | >80, 24 fail | 36, 58 fail |  |
| Every node restarts | KeelFS | 2 | 7.4–8.8 | 1.1–1.4 | 8.4–9.6 | 6.9–8.2 | 6.9–8.4 | 1.1–2.0 | 75–79 |
| Storage nodes restart, failover | KeelFS | 1 | 3.4 | 0.3 | 2.9 | 4.3 | 2.9 | 1.2 | 105 |
|  | HDFS | 1 | 5.3 | 2.4 | 4.4 | 8.6 | >80, 139 fail | 4.8, 161 fail | 63 |

No Java operation failed on KeelFS, and no read returned a wrong byte. Every acknowledged file of the six clients was read back. The
read-back of the 128 MiB files ended in time in only two of the eight clusters, and found no damage.

## Misses and failures

| Observation | Cause |
| --- | --- |
| Go writes fail in almost every fault | The client cannot recover a pipeline. HDFS with default timeouts fails none in a hang of 25 s, because it waits. rclone can report a broken stream only at its close, so failures of the restart rows may be counted in the next row. |
| Rust writes had not ended 80 s after a machine or rack died | Presumably they wait for a dead first member: hdfs-native 0.12.4 has no ack timeout. HDFS shows the same. |
| Hangs take up to 6.4 s, against 3 s | A hung disk's requests end after about 2 s. The client then has the open block, up to 128 MiB, transferred to a replacement at 25–45 MB/s. Once, a hung process was killed only after 3.8 s, by a new active that was still warming up on 2 cores. |
| Restarts take up to 9.6 s, against 1 s | About 27 open blocks are transferred at once, and the rack rule sends all to the rack's two other nodes. A journal node's restart on 2 cores also cost 1.7 s. |
| A rack's absence of 25 s causes about 900–1,000 copies and as many deletes | With three racks, each block written meanwhile is on two, and the rack rule moves a replica afterwards. HDFS accepts two racks. Two copies were cancelled and ordered again. |
| Up to 178 orders fail on a node with timed-out volumes | Deletes of stale replicas are repeated until the volume returns. Two copies failed there too. |

The other orders copied a block that had closed with too few replicas, or deleted a stale replica or one of a block that no longer exists.

## The first pass, on 32b373b

| Observation | Change |
| --- | --- |
| With a failover, a hung process was killed after 4.4 s instead of 1.7 s, and writes took 5.1 s | The standby now observes too. The later runs do not isolate the gain. |
| Healthy nodes were suspected as `SLOW_NETWORK` for 30 s | Replacement transfers no longer count as late answers |
| Restarts 4 s apart, without `wait-healthy`, failed 13 Rust writes and stalled Java for 13.6 s | A second member stopped during a recovery. A stopping node now waits for transfers. The later runs follow the runbook, and this pace was not repeated. |
| Routers restarted 4 s apart were both down, which failed over 100 operations each of Go and Rust | A stopping router now serves until another listens. The later runs leave 14 s. |

The generated client's other writes took 2.1 s in a hang, 3.1–4.4 s with a hung disk, 2.5–5.0 s at 20 IOPS, 16.6–16.9 s with a cut data path,
17.6 s with a dead machine and 17.5–19.6 s with a dead rack. The 128 MiB writers took up to 9.1 s in the first three. One Rust write never ended.

## Discarded runs

- Four trials whose clients started after the fault.
- HDFS's restart of every node: two JournalNode restarts overlapped, and the NameNode exited. In the dead machine's row after it, the volumes
  were full.
- Most ingest figures of HDFS with default timeouts. A write failed with "All datanodes are bad", which crashed the benchmark; that is fixed.
- In HDFS's row with 20 IOPS and a failover, the limit ended after 38 s. It is in the table.
