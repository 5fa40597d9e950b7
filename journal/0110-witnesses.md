# Witnesses instead of the admission timeout

## Problem

A restarted journal node counted in a majority after one second even if another node was unreachable
([0011](0011-empty-and-old-disks.md)). With a silently old disk that lost acknowledged records, so a timeout bore on safety (I2,
I11). Never counting it is safe, but then a cluster cannot restart after a power loss that one journal machine does not survive.

## What is impossible

Take nodes A, B and C, and any protocol that acknowledges a record once it is on two disks.

1. All three have the log up to r. Power fails, and C is destroyed. A and B must go on.
2. B is slow, and A and C acknowledge r + 1. Power fails, A returns with its disk as it was at r, and C is cut off. A and B must wait.

A, B and every other disk are the same in both, so no rule does both. Marks, and the positions that storage nodes keep, are written
after the acknowledgement, and the power can fail before they are. They narrow the window and cannot close it. **An acknowledgement
needs three durable places.**

A second limit remains with three. Let servers S and T exist. T, A and C must be able to elect and commit while S and B are cut
off, because that is one failed server and one failed node. If A then returns with an old disk while T and C are cut off, S, A and B
see exactly what they would see had T and C died. So **with a journal node and a server both unreachable, a restarted node cannot be
trusted** by any protocol that survives the loss of one of each.

## Options

| Option | Verdict |
| --- | --- |
| A longer timeout, or marks saved more often | A narrower window, and still a default that loses data |
| Ask the operator after every restart with a node down | Safe and free, but turns the commonest double fault into a manual outage |
| Inode numbers or boot ids to detect a copy | Miss block-level snapshots and a destroyed last write |
| The server keeps a fourth copy of the log | Every record costs another write, and the server's disk would matter for its contents |
| The server's witness is the third place, only when the third node is late (chosen) | Exact, and no extra sync while all nodes keep up |

A commit or an epoch is on every node, or on a majority and in the server's witness file. A restarted node counts once it has the
witness of every server, and the adopted log reaches them. In execution 2 the witness says r + 1, and in execution 1 it says at
most r. For the second limit the default is the safe side, and `keelfs admin trust-journal` is the way out. The design with the
timeout is the parent of c4428a4. We kept no switch for it, because the command does the same at the moment that it is needed.

## Cost

A write now waits for the slowest node or the witness. Three journal nodes and a writer ran in one JVM on one disk of an otherwise
idle 8-vCPU AMD EPYC virtual machine: open loop, 4,000 records of 150 bytes a second, 8 s a phase, three alternating runs. The
comparison is the same commit (89ee32c) with the commit rule edited back to a bare majority. Times are in ms.

| Nodes | Rule | p50 | p99 |
| --- | --- | --- | --- |
| All up | Majority | 0.94, 0.80, 0.76 | 4.2, 3.7, 2.7 |
| All up | Witness | 1.12, 0.93, 2.27 | 4.3, 2.6, 7.8 |
| One down | Majority | 1.23, 0.86, 0.73 | 5.5, 3.7, 3.5 |
| One down | Witness | 1.51, 1.44, 2.42 | 8.5, 4.5, 9.0 |

So it costs about 0.15 ms with all nodes up, and 0.3 to 0.6 ms with one down. The third run was much slower in both phases, and we
did not find out why. A read waits only if it saw an uncommitted record. An election with all nodes up does not wait for it either, and a restart without
one journal node no longer waits a second.

## Mistakes on the way

- A node could acknowledge a record, restart on an old disk, and collect the writer's witness before the delayed save covered
  that record. The writer now raises the witness as soon as a connection closes. We found this by reading;
  `BUG_WITNESS_BEFORE_DISCONNECT` keeps it in the model.
- SPIN violated the first version in 2.2 million states. An old disk promised an epoch that it had forgotten, and only then received
  the witness of that epoch's winner, so the epoch was won twice. A witnessed epoch now disqualifies the vote. More than 200,000
  simulator seeds had passed with the bug.

With the witnesses the old-disk models have 13 to 55 million states, and the largest needs about 9 GB. Both simulations now make a
journal disk old or corrupt under any other fault; before, they healed the network first.
