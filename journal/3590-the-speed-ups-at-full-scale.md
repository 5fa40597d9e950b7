# Commit ad9adea6 against the previous release at full scale

Three alternating runs of 598b69a9 and ad9adea6, on a virtual machine with 32 AMD EPYC processors and 128 GiB. No run was rejected.
All six exited with 0, and none had a violation, an unplanned election, a copy order or a needless order.
**The cold restart is no shorter: 6.0–7.6 s against 5.9–6.6 s for the worst client. With a spare process it is longer in each pair, 4.0–5.4 s against 3.3–3.9 s.** Only one kill meets its write target.

## Method

That of [2780](2780-final-figures-at-full-scale.md), with a new seed. 598b69a9 ran first in each pair, and there were no warm-up runs. ad9adea6 also has the bug fixes of [3400](3400-what-the-first-fixes-cost.md).

```sh
bin/keelfs-bench dataset --blocks 95000000 --server-cores 0 --seed 5209    # once for each commit, before the runs
bin/keelfs-bench outage --blocks 95000000 --seed 5209 --server-cores 0 --warm-up 20 --interval 12 --client generated,java,go,rust \
  --fault cold-restart,spare-restart,planned,kill,pause
```

Lists are in the order of the runs.

| | 598b69a9 | ad9adea6 |
| --- | --- | --- |
| Duration of each run, s | 493, 405, 420 | 502, 482, 440 |
| Core-seconds of each run, all processes | 8,308, 7,328, 7,599 | 8,536, 8,703, 8,030 |
| Core-seconds that the host withheld | 102, 11, 93 | 136, **627**, 59 |

## Outages

The longest write; the longest read, in seconds. The last column is the load's longest write after the row, while the benchmark restores the standby. The active server had 10.6–10.8 GB resident in both commits.

| Fault | Commit | Run | `generated` | `java` | `go` | `rust` | Heartbeat p99, ms | Write afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cold-restart` | 598b69a9 | 1 | 6.18; 6.53 | 5.19; 3.96 | 6.63; 5.43 | 5.35; 4.79 | 76 | 1.28 |
| `cold-restart` | 598b69a9 | 2 | 6.25; 5.95 | 5.27; 3.68 | 6.07; 5.21 | 5.50; 4.11 | 44 | 1.13 |
| `cold-restart` | 598b69a9 | 3 | 5.69; 5.10 | 4.88; 3.55 | 5.88; 5.12 | 5.16; 3.88 | 60 | 1.35 |
| `cold-restart` | ad9adea6 | 1 | 6.95; 6.30 | 4.66; 4.09 | 7.15; 4.52 | 4.56; 4.52 | 23 | 2.08 |
| `cold-restart` | ad9adea6 | 2 | 6.67; 6.20 | 5.11; 4.18 | 7.60; 4.50 | 4.88; 4.44 | 28 | 1.41 |
| `cold-restart` | ad9adea6 | 3 | 5.04; 4.48 | 3.74; 3.29 | 5.96; 3.61 | 3.67; 3.67 | 21 | 0.87 |
| `spare-restart` | 598b69a9 | 1 | 3.53; 3.00 | 2.75; 2.18 | 2.92; 2.31 | 2.81; 2.29 | 45 | 1.67 |
| `spare-restart` | 598b69a9 | 2 | 3.89; 2.73 | 2.96; 2.37 | 3.24; 2.37 | 3.07; 2.42 | 53 | 1.66 |
| `spare-restart` | 598b69a9 | 3 | 3.34; 2.90 | 2.65; 2.10 | 3.08; 2.33 | 2.87; 2.32 | 66 | 1.46 |
| `spare-restart` | ad9adea6 | 1 | 3.69; 2.96 | 3.22; 2.77 | 3.95; 2.85 | 3.29; 2.90 | 27 | 1.34 |
| `spare-restart` | ad9adea6 | 2 | 4.26; 3.85 | 3.82; 3.23 | 5.36; 3.23 | 3.78; 3.39 | 47 | 1.20 |
| `spare-restart` | ad9adea6 | 3 | 3.71; 3.25 | 3.25; 2.94 | 4.27; 2.88 | 3.32; 2.93 | 32 | 1.63 |
| `planned` | 598b69a9 | 1 | 0.906; 0.700 | 0.234; 0.087 | 0.585; 0.264 | 0.290; 0.359 | 44 | 0.04 |
| `planned` | 598b69a9 | 2 | 0.377; 0.275 | 0.194; 0.091 | 0.360; 0.162 | 0.226; 0.192 | 36 | 0.08 |
| `planned` | 598b69a9 | 3 | 0.610; 0.502 | 0.164; 0.104 | 0.573; 0.220 | 0.363; 0.341 | 45 | 0.04 |
| `planned` | ad9adea6 | 1 | 0.414; 0.438 | 0.158; 0.101 | 0.408; 0.212 | 0.260; 0.299 | 1.7 | 0.10 |
| `planned` | ad9adea6 | 2 | 0.556; 0.530 | 0.258; 0.166 | 0.450; 0.143 | 0.275; 0.377 | 1.2 | 0.12 |
| `planned` | ad9adea6 | 3 | 0.485; 0.492 | 0.140; 0.089 | 0.489; 0.162 | 0.219; 0.428 | 1.1 | 0.12 |
| `kill` | 598b69a9 | 1 | 0.284; 0.332 | 0.203; 0.064 | 0.361; 0.236 | 0.250; 0.145 | 30 | 1.51 |
| `kill` | 598b69a9 | 2 | 0.269; 0.222 | 0.171; 0.061 | 0.288; 0.119 | 0.201; 0.128 | 40 | 0.97 |
| `kill` | 598b69a9 | 3 | 0.443; 0.473 | 0.292; 0.055 | 0.564; 0.231 | 0.352; 0.187 | 24 | 1.52 |
| `kill` | ad9adea6 | 1 | 0.298; 0.298 | 0.144; 0.048 | 0.243; 0.188 | 0.100; 0.270 | 2.7 | 1.28 |
| `kill` | ad9adea6 | 2 | 0.200; 0.191 | 0.146; 0.059 | 0.297; 0.227 | 0.109; 0.112 | 2.6 | 1.01 |
| `kill` | ad9adea6 | 3 | 0.115; 0.072 | 0.066; 0.035 | 0.167; 0.069 | 0.087; 0.054 | 2.5 | 1.20 |
| `pause` | 598b69a9 | 1 | 0.681; 0.567 | 0.436; 0.331 | 0.666; 0.405 | 0.558; 0.361 | 57 | 0.15 |
| `pause` | 598b69a9 | 2 | 0.530; 0.439 | 0.378; 0.282 | 0.479; 0.376 | 0.510; 0.370 | 80 | 0.15 |
| `pause` | 598b69a9 | 3 | 0.535; 0.537 | 0.377; 0.349 | 0.550; 0.465 | 0.427; 0.410 | 70 | 0.28 |
| `pause` | ad9adea6 | 1 | 0.609; 0.486 | 0.407; 0.339 | 0.525; 0.363 | 0.511; 0.332 | 2.6 | 0.15 |
| `pause` | ad9adea6 | 2 | 0.601; 0.562 | 0.419; 0.345 | 0.503; 0.405 | 0.453; 0.412 | 2.7 | 0.16 |
| `pause` | ad9adea6 | 3 | 0.469; 0.482 | 0.424; 0.284 | 0.625; 0.358 | 0.453; 0.412 | 2.4 | 0.17 |

## Where the restarts' time goes

Seconds from the start of the process. The kill came 0.08–0.14 s before it. A spare's times count from the exit of the killed process.

| | 598b69a9, cold | ad9adea6, cold | 598b69a9, spare | ad9adea6, spare |
| --- | --- | --- | --- | --- |
| JVM started | 0.58, 0.62, 0.59 | 0.56, 0.51, 0.47 | 0.01, 0.01, 0.02 | 0.03, 0.04, 0.03 |
| Blocks loaded | 1.48, 1.40, 1.41 | 1.51, 1.51, 1.45 | 0.43, 0.48, 0.61 | 0.57, 0.64, 0.48 |
| Checkpoint loaded | 2.50, 2.31, 2.50 | 2.67, 2.50, 2.12 | 1.24, 1.23, 1.28 | 1.55, 1.39, 1.29 |
| Log replayed | 3.71, 3.41, 3.31 | 3.75, 3.86, 3.07 | 1.89, 1.77, 1.98 | 2.10, 2.27, 1.88 |
| Coverage reached | 3.71, 3.41, 3.32 | 3.75, 3.86, 3.08 | 2.13, 2.28, 2.06 | **2.77, 3.29, 2.83** |
| First write | 3.80, 3.56, 3.52 | 3.81, 3.93, 3.20 | 2.35, 2.52, 2.30 | 3.02, 3.55, 3.07 |
| The server's core-seconds until then | 59.8, 58.0, 61.1 | 56.6, 58.0, 50.3 | 39.6, 45.1, 41.2 | 52.1, 57.5, 52.5 |
| Of the reports' network threads | 18.1, 17.7, 17.1 | 15.3, 18.8, 14.2 | 14.0, 17.9, 14.1 | **26.3, 29.8, 24.9** |
| Of the parallel pool | 15.4, 14.5, 17.7 | 17.9, 15.7, 14.1 | 14.0, 13.9, 14.5 | 12.8, 14.8, 15.5 |
| Of C2 | 12.0, 11.4, 11.1 | 8.2, 8.1, 7.5 | 5.8, 6.5, 6.3 | 2.5, 2.7, 2.7 |
| Of C1 | 3.6, 3.5, 3.5 | 2.9, 3.1, 2.7 | Below 1.5 | Below 1.5 |
| Of RPC | 3.1, 3.3, 4.2 | 3.4, 3.0, 3.7 | 1.7, 2.5, 1.8 | 3.2, 3.9, 3.8 |

In the cold restart, when half, 90% and all of the nodes or clients had finished each phase, in seconds from the fault:

| | 598b69a9, run 1 | Run 2 | Run 3 | ad9adea6, run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Reconnected | 1.9; 2.2; 2.2 | 1.8; 2.0; 2.1 | 1.9; 2.0; 2.1 | 1.9; 2.1; 2.2 | 2.3; 2.5; 2.6 | 1.7; 1.8; 1.8 |
| Report sent | 2.6; 2.8; 2.9 | 2.5; 2.7; 2.8 | 2.6; 2.7; 2.8 | 2.7; 2.9; 3.0 | 2.6; 2.9; 3.0 | 2.3; 2.5; 2.5 |
| Report swept | 3.6; 3.6; 3.6 | 3.5; 3.5; 3.5 | 3.4; 3.4; 3.5 | 3.6; 3.6; 3.6 | 3.7; 3.7; 3.7 | 3.1; 3.1; 3.1 |
| First read | 4.0; 4.1; 4.3 | 3.7; 3.8; 3.9 | 3.6; 3.7; 4.3 | 4.1; 4.2; 4.4 | 4.2; 4.3; 4.4 | 3.3; 3.4; 3.5 |
| First write | 5.2; 5.5; 6.4 | 5.2; 5.5; 6.0 | 4.8; 5.1; 6.1 | 6.1; 6.9; 7.3 | 6.4; 7.3; 7.6 | 5.1; 5.8; 6.1 |
| Writes drained | 6.3; 7.4; 8.8 | 6.2; 7.3; 8.5 | 5.7; 6.5; 7.9 | 6.9; 8.3; 9.8 | 7.3; 8.4; 10.5 | 5.6; 6.5; 7.4 |
| Reads drained | 11.4; 12.7; 15.1 | 9.5; 10.1; 10.5 | 8.6; 9.5; 9.8 | 11.6; 13.0; 15.7 | 12.4; 13.4; 14.7 | 7.2; 7.5; 7.7 |

The machine, from the fault until 90% of the clients had caught up:

| | Computing | Kernel | Interrupts | Disk wait | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| 598b69a9, % | 55, 57, 59 | 17, 17, 16 | 6, 5, 5 | 1, 1, 1 | 2, 0, 0 | 20, 20, 19 |
| ad9adea6, % | 47, 46, 55 | 17, 17, 17 | 6, 6, 6 | 1, 1, 1 | **6, 8,** 0 | 23, 21, 22 |

## What the runs show

- **The spare is slower in each pair, and its report threads use 25–30 core-seconds instead of 14–18.** That includes the third pair, in which the host withheld less from ad9adea6. C2 does less than half as much there,
  so the sweep probably runs in code that is not fully compiled. The cause was not traced.
- **The cold restart shows no gain for the worst client,** which is `go` in all three runs of ad9adea6. Two of those runs lost 6–8% of the machine to the host during the restart.
  In the third, which lost none, the first write came 0.3 s sooner than in any run of 598b69a9, `generated` waited 5.0 s against 5.7–6.3 s, and the reads had caught up at 7.7 s against 9.8–15.1 s. That is one run.
- Half of the clients get their first write 1.8–2.3 s after the server's, against 1.2–1.6 s.
- The compilers use 10–11 core-seconds in a cold restart instead of 15–16, in each pair.
- A failover's heartbeat p99 is 1.1–2.7 ms against 24–80 ms. A cold restart's is 21–28 ms against 44–76 ms, and still misses its target of 20 ms.
- A kill, a planned failover and a pause do not differ beyond the runs.
- A whole run takes 3–19% more processor time in each pair, and lasts 2–19% longer.

## What they do not show

What any one change gains or costs; commits after ad9adea6; throughput, streaming and S3; separate machines. The logs were not kept.
