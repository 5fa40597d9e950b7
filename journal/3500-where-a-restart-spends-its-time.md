# Where a restart spends its time, before and after

"Before" is 2fd22d31, and "after" has the changes of [3501](3501-less-work-for-the-compilers.md), [3502](3502-a-sweep-and-a-scan-in-the-cache.md) and [3505](3505-the-oldest-change-first.md).
The method and the machine are those of 3501: one cluster under checked load, no standby, and the server restarted from each installation in turn. The checkpoints started with few layers, and the routers were the new ones for both.
An older server ignores their ages. These runs explain the time. The published figures come from the unpatched benchmark, and from separate machines.

## 95 million blocks

900 nodes, 3,000 clients and 40,000 operations a second. The final check found every acknowledged change, and no needless order.

| Seconds, three alternating restarts | Before | After |
| --- | --- | --- |
| **Longest write** (limit 3.4, target 4) | 6.04, 6.86, 6.17 | 5.62, 4.11, 5.09 |
| **Longest read** (target 3.5) | 6.23, 6.69, 5.96 | 5.22, 3.54, 4.44 |
| 90% of the clients have caught up | 12.9, 12.7, 11.6 | 9.9, 6.3, 7.8 |
| The server's core-seconds until its first write | 55, 56, 55 | 48, 43, 46 |
| Core-seconds that the host withheld | 45, 68, 41 | 62, 21, 55 |

The limit is the sum of the exit and the JVM's start (0.5 s), the checkpoint at this disk's rate (1.2 s), a warm replay (0.4 s), the grace period (0.2 s) and a warm server's backlog (1.1 s).

The third pair follows, in seconds from the kill. Three values are half; 90%; last.

| Phase | Before | After | Why the last ones were last |
| --- | --- | --- | --- |
| JVM started; blocks loaded; checkpoint loaded | 0.5; 1.4; 2.1 | 0.5; 1.3; 2.3 | |
| Nodes reconnected | 1.9; 2.2; 2.2 | 1.9; 2.1; 2.1 | Waiting for the one heartbeat thread, in cold code |
| Reports sent | 2.1; 2.4; 2.5 | 2.1; 2.4; 2.4 | Late already |
| Reports swept | 3.0 | 2.9 | |
| Log replayed; first write | 4.1; 4.2 | 3.4; 3.5 | |
| Clients' first read | 4.3; 4.3; 4.5 | 3.6; 3.7; 3.8 | Served last |
| Clients' first write | 5.2; 5.5; 6.1 | 5.4; 6.1; 6.2 | Now those whose write was due last |
| Writes drained | 6.2; 7.0; 8.5 | 6.0; 6.6; 7.7 | 1.7–2.1 times the work |
| Reads drained | 10.9; 11.6; 11.9 | 7.4; 7.8; 7.9 | Served last |
| Calls: p50; p99 | 2.4; 4.8 | 1.3; 3.9 | |
| Heartbeats: p50; p99, ms | 0.5; 27 | 0.4; 30 | The first on each connection |

| Until 90% had caught up | Before | After |
| --- | --- | --- |
| The machine: computing; kernel and interrupts; disk; stolen; idle | 48%; 18%; 2%; 6%; 26% | 47%; 18%; 2%; 4%; 28% |
| Core-seconds: server; router; synthetic nodes; load | 118; 17; 43; 65 | 76; 11; 31; 42 |
| The server's: C2; C1; load; reports; RPC; apply; scan | 26; 6; 12; 17; 23; 6; 15 | 13; 5; 12; 15; 16; 4; 0 |
| The apply thread: running; waiting for a processor; for a message; for a lock or thread | 50%; 15%; 11%; 24% | 55%; 14%; 14%; 17% |
| The RPC threads, likewise | 19%; 34%; 40%; 7% | 19%; 28%; 48%; 5% |

## 300 million blocks

3,000 nodes and 10,000 clients, at the same rate. Every restart is listed. The first two were the only ones of their cluster, and the second had a profiler.
"Between" lacks the sweep's staging and the cheaper status call.

| Build | Longest write; read (limit 5.5, target 7) | First write | Core-seconds until then | Heartbeat p99, ms | Withheld |
| --- | --- | --- | --- | --- | --- |
| Before | 15.1; 14.8 and 14.9; 12.9 | 11.9, 11.2 | 166, 176 | 102, 43 | 70, 22 |
| Before | 14.8; 15.7 and 13.2; 12.0 | 11.5, 10.0 | 177, 162 | 63, 38 | 48, 36 |
| Between | 24.6; 23.0 and **9.6; 9.8** | 16.8, 8.3 | 149, 128 | 981, 46 | **305**, 11 |
| That, with four heartbeat threads; the last with a profiler | 10.5; 10.8, 8.6; 8.4 and 9.8; 9.8 | 9.2, 7.4, 8.6 | 133, 119, 136 | 99, 99, 83 | 30, 12, 16 |
| After | 19.2; 16.4 and **9.9; 9.7** | 13.0, 8.3 | 133, 122 | 216, 79 | **204**, 49 |

The two slow restarts each followed minutes at a low rate, and lost a fifth or more of the machine to the host. Then a planned failover took 0.41 s and a kill 0.46 s. The server had 30.6 GB resident.
No operation failed, all 360,765 written files were found, and no copy was ordered. **The final check counted one delete order for a replica of a live block, which was not traced:** the logs were deleted first.
With no copy order, that was a further replica, as a writer leaves when it replaces a pipeline member. The run had both builds and the 24 s stall.

| Seconds from the kill: the first and the last restart | Before | After |
| --- | --- | --- |
| Blocks loaded; checkpoint loaded; log replayed | 3.2; 5.7; 7.0 | 2.7; 5.4; 6.4 |
| Nodes reconnected | 4.2; 4.6; 4.7 | 2.8; 3.1; 3.1 |
| Reports sent | 7.6; 8.4; 8.9 | 5.7; 6.1; 6.2 |
| Reports swept; first write | 12.0; 12.2 | 8.3; 8.5 |
| Writes drained | 14.9; 16.5; 19.1 | 11.2; 12.6; 13.9 |
| Reads drained | 21.5; 22.1; 22.6 | 13.0; 14.4; 15.1 |
| The machine: computing; kernel and interrupts; disk; stolen; idle | 60%; 21%; 1%; 6%; 13% | 56%; 20%; 1%; 3%; 18% |
| Core-seconds: server; synthetic nodes; load | 255; 153; 105 | 169; 95; 53 |

## What stands in the way

| Row | Measurement |
| --- | --- |
| Cold restart | Until the first write the server needs 43–48 core-seconds, and the synthetic nodes about 14, in 2.5–3 s. The replay of 40,000 records or more takes 1.0–1.4 s on one thread: a quarter is interpreted, and much of the rest is cache misses. |
| Its writes | They end 1.2–1.9 s after the first. Changes run on one thread, which takes over 100 µs for each on this machine even when warm. |
| 300 million blocks | The server's 122 core-seconds and the synthetic nodes' 40 or more fill 32 processors for 5 s. The sweep can start only when the last report has arrived, and takes 2 s. |
| Failovers | The routers switch 45–60 ms after the fault. On this machine the longest operation of a row **without** a fault was 0.17–0.68 s, and that of a planned failover 0.13–0.68 s, so nothing finer could be measured. A first promotion still deoptimizes about 35 methods. |
| Heartbeats | A twelfth of a row's heartbeats are the first on their connection, and run interpreted on a saturated machine. More threads made the p99 worse. |
