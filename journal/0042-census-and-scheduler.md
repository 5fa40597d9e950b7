# Finding and scheduling repair work

## Problem

HDFS keeps a list of each node's blocks and queues of under-replicated blocks. Both cost memory per replica, and filling
the queues from incomplete reports is how it orders needless copies. We have neither, so something has to find the work.

## A census that only nominates

A pass over the block table, on a quarter of the processors, counts blocks and nominates up to 32,768 of each urgency.
Events nominate single blocks. The apply thread assesses a block again just before each order, so the pass needs no lock,
and a stale nomination is harmless. The same pass answers `fsck`, previews `declare-lost` and ends decommissioning.

We expected the 30 ms of a plain scan. Measured on 95 million healthy blocks, 900 nodes and 8 threads, on a 32-core
machine that other work kept at a load of about 35 (four passes each; the first includes compilation):

| Version | Wall time | Processor time |
| --- | --- | --- |
| Full assessment of every block, through the roster's objects | 1.5–1.8 s | 9.3–12.8 s |
| One array lookup per replica first, and the assessment only if that fails | 0.5–1.1 s | 2.8–5.2 s |

The first census follows a restart, when clients are draining their backlog, so the extra class was worth it. Blocks with
more replicas than racks, or more than three, still take the slow path.

## Scheduling

The storage nodes enforce the bandwidth, in each direction. The server only keeps enough copies running: up to four out of
and four into each node, refilled when one ends. A block waits for a busy node in the right rack, because a free node in
the wrong rack would cost a second copy and a deletion. A failed copy holds its nodes for a second, or a node that fails
quickly would look idle and attract every copy.

`bin/keelfs-bench repair`, with all nodes on one shared disk of that machine, at a load of 24 to 75:

| Options | Share of the configured bandwidth, each run |
| --- | --- |
| Defaults: 8 nodes, 25 MB/s, 4 MiB blocks | 95%, 95%, 96% |
| `--nodes 5 --bandwidth 100MB` | 96%, 96%, **71%**, 96%, 97%, 98% |
| `--block-size 1048576 --bandwidth 8MB` | 95%, 87% |
| The same with one copy per node | 93% |
| `--blocks 12000 --block-size 4096 --bandwidth 100MB` | 0.5%: 915 copies a second |

- The 71% run missed the 80% target, though not the stated time. Its logs were not kept. The last three runs were added to
  catch it with the disk's counters, and showed a steady 92 to 99 copies a second. We suspect the shared disk, and have no
  proof.
- Four copies per node gained nothing over one here, against our expectation: the limiter's 50 ms of credit hides the gap
  between two copies. Four stays the default so that a sync on one hard disk does not idle a node's other volumes, which
  the test machine cannot show.
- With tiny blocks, the connection and the syncs of each copy are the limit: 7.6 ms per copy and node. The first
  formula ignored that, so a replica now counts as at least 40 ms of a node's bandwidth.

## A wrong deadline

`admin status` first divided the missing bytes by the bandwidth of all nodes. With three racks and three replicas, only
the lost node's rack can receive, so it promised a third of the real time or less. It now uses the smallest rack unless
there are more than three.
