# The default Java window stays at 384 KiB

## Problem

An unmodified Java writer advances by one window for each sync, so 384 KiB limits it to 39 MB/s with syncs of 10 ms, and to 15 with 25 ms.
[2381](2381-dead-first-member.md) chose that window by reading. We measured whether a deep one can be the default.

## Hadoop's source

`DataStreamer` of 3.3.1 to 3.5.0 has one timeout, `dfs.datanode.socket.write.timeout` plus 5 s for each member, for both a blocked send and the wait of a flush
or close. Up to 3.3.0 that wait has no limit. The thread that reads acks notices a dead first member after 16 s, but cannot free a blocked sender.

## Experiment

Five storage nodes in a network namespace with an MTU of 1,500, Hadoop 3.5.0, and a write timeout of 45 s; the generated one is 616 s. 23 streams had the same first member.
A buffer of 212,992 stands for a kernel with that `net.core.wmem_max`. For a dead machine, the process was stopped and its packets were dropped. One run; the longest call in seconds:

| Send buffer | Window, packets | Idle, then 3 MB and a flush | Idle, then 13 MB | Steady 20 MB/s | 32 MiB at full speed, idle, then 3 MB and a flush |
| --- | --- | --- | --- | --- | --- |
| 212,992 | 6 | 16.3 | 16.0 | 16.5 | 16.4 |
| 212,992 | 100 | **Fails** after 45.1 | 45.3 | 45.2 | **Fails** after 45.2 |
| Automatic | 48 | **Fails** after 45.1 | 45.3 | 45.4 | 16.2 |
| Automatic | 100 | **Fails** after 45.2 | 45.5 | 45.3 | 16.1 |
| 4 MiB | 100 | 16.2 | 15.9 | 16.1 | 16.5 |
| 4 MiB | 112; 120; 128 | | 16.3; 15.9; 45.4 | | |

Every stream that continued dropped the first member and no other. With a hung process instead, which the server has killed, all 23 took 2.2–3.1 s and none failed.
A hung disk was not run; its node resets the connection, as a kill does.

**Wrong guess.** That an automatically sized buffer would hold a window of 3 MiB. It grows with the congestion window, so only after a fast start.

## Options

| Option | Verdict |
| --- | --- |
| A deep window and a short write timeout | A flush still fails with the blocked send, and now also in any safe mode that outlasts the timeout |
| Larger packets | The bound is in bytes |
| A larger receive buffer | A dead machine has none |
| Hold acks back, so that the client never has more than 384 KiB left to send | An idle or flushed stream has its whole window left |
| A deep window for everyone | About the behaviour of HDFS's defaults. A first member dies about as often as the writer's own machine, whereas the small window costs every write. But with a buffer of 212,992, a stall of 16 s would become one of ten minutes, and could fail a close. |
| 384 KiB, and `client-conf` names the plugin and the deep window | Chosen, because the longest write outage is the project's main number |

The deep window is now 7 MiB, which is 112 packets. [Performance](../docs/reference/performance.md#data-path) compares the three set-ups.
