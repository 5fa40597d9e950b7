# The speed-ups on separate machines

Question 2 of [3540](3540-questions-for-separate-machines.md). **With 8-core servers, a cold restart's longest write is 7.1–9.9 s, against a target of 7.** The backlog lasts 4.7–8.3 s instead of 9.0–24.3, against a target of 5.
The runs show a shorter backlog, but no certain gain in the longest write: one machine's speed varied by half from run to run.

## Method

95 million blocks, 900 nodes, 3,000 clients and 40,000 operations a second through eight local routers, with default settings and seed 52. The commands are those of [2300](2300-profile-of-a-fault.md).
There were 13 AMD EPYC virtual machines: two metadata machines of 8 cores, three journal nodes of 2, four of 6 for the storage nodes and four of 8 for the load. Traffic crosses a user-space tunnel.

The builds are the previous release 598b69a9 (A), 2fd22d31 (B), and 55276f16, which has the speed-ups (C). They ran in the order C, B, A, C, B, C, B, A on the same machines, under one load generator.
Each run installs the dataset afresh, and has a cold restart after a minute of load, then a kill, a hang and a planned failover. The restart drops the page cache, apart from the JDK, and always starts the same server.
**So the checkpoints are not aged,** which favours every build over [2301](2301-where-the-time-goes-on-separate-machines.md).
No run was rejected, or had a failed operation, a wrong answer, a lost write or a needless order. Each verified about 150,000 files.

## A cold restart

Seconds from the kill. A cell with three values is half; 90%; last. The limit is that of 2301: 3.8 s, and 5.3 s when the server is slow.
The checkpoint's load is the same work in every build, so its core-seconds show the server's speed in that run. **Compare C1 and C2 with B2 and B3, and C3 with the other three,** which were somewhat slower still.

| | A1 | A2 | B1 | B2 | B3 | C1 | C2 | C3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Core-seconds of the load | 16.2 | 17.7 | 18.1 | 12.6 | 12.2 | 12.3 | 12.9 | 15.7 |
| **Longest write; read** | 12.2; 13.6 | 12.9; 13.6 | 12.6; 13.5 | 8.7; 8.7 | 7.7; 7.8 | **7.5; 7.0** | **7.1; 6.5** | **9.9; 9.0** |
| **Server's first write to 90% drained** | 24.8 | 24.9 | 24.3 | 9.0 | 9.8 | **5.5** | **4.7** | **8.3** |
| Blocks loaded; checkpoint loaded | 4.0; 7.7 | 4.5; 8.1 | 3.6; 7.4 | 2.8; 4.4 | 3.0; 4.8 | 3.1; 4.5 | 2.5; 4.3 | 3.3; 5.4 |
| Log replayed; first write | 8.4; 8.5 | 8.6; 8.7 | 8.2; 10.5 | 5.1; 7.0 | 5.6; 6.2 | 5.8; 6.1 | 4.8; 6.2 | 6.4; 7.5 |
| Nodes reconnected | 1.9; 2.7; 2.8 | 2.6; 3.3; 3.4 | 2.6; 2.9; 2.9 | 1.8; 2.1; 2.2 | 1.9; 2.2; 2.2 | 1.8; 2.2; 2.3 | 1.8; 2.0; 2.0 | 2.5; 2.7; 2.7 |
| Reports sent | 4.4; 4.7; 8.1 | 4.2; 4.7; 4.9 | 5.0; 6.1; 6.4 | 3.1; 4.0; 6.9 | 3.3; 3.7; 3.8 | 3.2; 3.4; 3.7 | 2.8; 3.5; 6.0 | 3.9; 4.7; 7.2 |
| Reports applied | 7.9; 8.0; 8.1 | 7.9; 8.0; 8.0 | 8.9; 10.3; 10.3 | 6.6; 6.7; 6.9 | 5.9; 5.9; 6.0 | 5.8; 5.8; 5.8 | 5.8; 5.8; 6.0 | 7.2; 7.2; 7.3 |
| Clients' first read | 9.0; 9.2; 9.9 | 9.1; 9.4; 10.0 | 9.0; 9.1; 11.1 | 5.8; 6.5; 7.0 | 6.0; 6.1; 6.2 | 6.2; 6.3; 6.4 | 5.3; 5.7; 6.2 | 7.2; 7.3; 7.4 |
| Clients' first write | 10.1; 10.5; 11.4 | 10.0; 10.6; 11.2 | 10.9; 11.4; 11.5 | 7.4; 7.8; 8.6 | 6.6; 7.0; 7.7 | 8.0; 8.8; 9.0 | 7.5; 8.6; 9.0 | 9.6; 10.9; 11.4 |
| Writes drained | 14.2; 15.5; 16.7 | 13.9; 15.1; 16.2 | 14.9; 15.8; 16.7 | 9.1; 9.7; 10.8 | 8.2; 8.9; 9.8 | 8.7; 9.2; 9.9 | 8.3; 9.0; 9.7 | 10.8; 11.8; 13.6 |
| Reads drained | 30; 33; 38 | 29; 34; 51 | 32; 35; 38 | 14.0; 16.0; 19.8 | 14.6; 16.0; 17.7 | 11.0; 11.6; 12.8 | 10.0; 10.8; 13.1 | 13.3; 15.8; 24.9 |
| Calls in 24 s: p50; p99 | 8.7; 11.5 | 9.4; 12.3 | 9.6; 12.1 | 0.8; 6.9 | 1.0; 6.7 | 0.02; 6.4 | 0.02; 5.9 | 0.8; 7.5 |
| Heartbeat p99, ms (target 20) | 340 | 212 | 307 | 72 | 65 | 268 | 70 | 92 |

The use of the machines until 90% of the clients had drained their reads, in percent:

| | Computing | Kernel and sending | Disk | Stolen | Idle | Idle time is spent waiting for |
| --- | --- | --- | --- | --- | --- | --- |
| Server, A and B | 58–65 | 22–24 | 0 | 3–4 | 8–16 | |
| Server, C | 62–63 | 21–23 | 1 | 2–3 | 11–13 | |
| Journal nodes, C | 6–8 | 11–13 | 1–2 | 0–3 | 76–81 | Records |
| Storage nodes, C | 10–13 | 16–17 | 0 | 5–20 | 54–68 | The server's port, and its sweep |
| Load, C | 15–18 | 16–17 | 0 | 2–5 | 62–67 | The server's answers |

| The server's core-seconds in that time | All | Compilers | Load | Reports | RPC | Apply | Scan | Checkpoint |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| B2, B3 | 92 | 29–30 | 12–13 | 11–12 | 17–18 | 5 | 6 | 1 |
| C1, C2 | 61–65 | 14–16 | 12–13 | 11–12 | 12–13 | 4 | 0–1 | 0 |
| B1 | 182 | 48 | 18 | 21 | 47 | 14 | 8 | 4 |
| C3 | 89 | 19 | 16 | 14 | 20 | 6 | 3 | 1 |

| Phase, in C | Why the last tenth was last |
| --- | --- |
| Reports sent | In C2 and C3, nodes of one storage machine were late already, and sent their last chunk only after the sweep. |
| Clients' first write | The same work, served last |
| Writes drained | Late already, and up to 1.4 times the operations |
| Reads drained | Served last in C1; mostly one load machine in C2 and C3 |

## Failovers

The longest write; read, in seconds, for each run.

| Fault (target) | A | B | C |
| --- | --- | --- | --- |
| Kill (0.2) | 0.34; 0.52, 0.23; 0.17 | 0.33; 0.30, 0.38; 0.24, 0.21; 0.19 | 0.17; 0.14, 0.25; 0.26, 0.38; 0.25 |
| Hang (0.4) | 0.48; 0.65, 0.50; 0.75 | 0.52; 0.77, 0.67; 0.70, 0.58; 0.59 | 0.61; 0.72, 0.53; 0.53, 0.58; 0.69 |
| Planned (0.1) | 0.20; 0.17, 0.19; 0.14 | 0.21; 0.34, 0.35; 0.23, 0.28; 0.28 | 0.38; 0.35, 0.19; 0.15, 0.32; 0.27 |

B and C do not differ beyond their spread. A's planned failovers and its writes in a hang are shorter, but it has only two runs. These machines have writes of 0.1–0.6 s in a second without a fault.
The heartbeat p99 was 6–30 ms around a planned failover. That of the other two faults includes the stopped or restarting server, and says nothing about the successor.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| The server's first write still comes after 6.1–7.5 s, and waits for the reports | They are applied 2.3–2.5 s after 90% have been sent, and in C2 a second after the replay. They cost no fewer core-seconds than in B. |
| The backlog of writes | Half of the clients have their first write 1.3–2.1 s after the server's, against 0.4–0.5 s in B. That fits [oldest first](3505-the-oldest-change-first.md), which delays the younger writes. The longest write ends up 0.9–2.4 s above the server's first. |
| Eight cores are busy during the backlog | RPC threads wait for a processor for a third of the time. C2, the compiler, takes 6 core-seconds after the first write. Calls reach 100,000 a second only after 3–4 s. |

Thread priorities did not help. Four more restarts of C, 50 s apart, took these seconds from the first write until 90% had drained:

| RPC threads at nice -5 | The optimizing compiler at nice 10 | Unchanged |
| --- | --- | --- |
| 9.2 and 7.1 | 6.9 | 8.1 |

Their longest writes were 9.0, 7.5, 7.6 and 8.1 s. An earlier cluster ran B for a profile: 9.8; 10.2 s on its faster server and 12.5; 14.3 s on its slower one, with backlogs of 12.8 and 22.9 s.
A third restart there is rejected, because the standby was killed 0.65 s late.

Not run: a third run of A, the commits after 55276f16, aged checkpoints, the spare process, and clients that connect directly. The two clusters took 172 core-hours.
