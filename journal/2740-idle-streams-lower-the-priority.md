# Bug: idle streams lower the priority of a node's active ones

Found by an independent tester (a model). It is open.

**Symptom.** [2662](2662-heartbeats-behind-thousands-of-streams.md) gives all data threads a nice value of 10 once there are more than 512. Idle streams count too. A node that uses little CPU then yields to other programs in its scheduling group.

**Method.** Three storage nodes and eight CPU-bound processes ran in one session, on four cores of a loaded machine. One Java stream wrote for 5 s and read its file, first alone and then beside idle streams. Each row is one run, so compare only within a row.

| Idle streams | Nice value | Write, MiB/s | Read, MiB/s |
| --- | --- | --- | --- |
| 480 | 0 | 21, then 20 | 92, then 134 |
| 540 | 10 | 7, then 3 | 53, then 13 |
| 600 | 10 | 27, then 11 | 285, then 111 |

With each node in an autogroup of its own, as in a local cluster, 600 idle streams slowed nothing: Linux compares nice values only within a group.

**Why it is not fixed.** Counting only threads that have recently moved data would fix it, but would delay the low priority when idle streams become active together. That needs the measurements of 2662 again.
