# Commit 9b803cfb against the released version 3 at full scale

Three alternating runs of each commit, on a virtual machine with 32 AMD EPYC processors and 128 GiB. No run was rejected. All six exited with 0, and none had a failed operation,
a wrong answer, a lost write, an unplanned election, a copy order or a needless deletion.
**The worst client's write outage is 5.8–6.4 s in a cold restart, against 6.9–8.2 s in version 3, and 3.4–3.5 s with a spare process. Every row misses its target.**
Two of version 3's runs lost much more processor time to the host, so the difference overstates any gain.

## Method

That of [2570](2570-full-scale-against-the-released-version-3.md), with one more fault for version 4:

```sh
bin/keelfs-bench dataset --blocks 95000000 --server-cores 0    # once for each commit, before the runs
bin/keelfs-bench outage --blocks 95000000 --server-cores 0 --warm-up 20 --interval 12 --client generated,java,go,rust \
  --fault cold-restart,spare-restart,planned,kill,pause        # version 3 has no spare-restart
```

- **Version 4** is 9b803cfb. **Version 3** is the unchanged a4c0e4ef, and ran first in each pair. There were no warm-up runs. rclone and deltalake 1.5.0 came from conda-forge.
- **Version 4's `metadata-0` has a spare process in all rows,** unlike in 2570. The benchmark gives `metadata-1` none. `cold-restart` kills the spare too, and a new spare's warm-up can overlap the later rows.
- Each commit runs its own benchmark. Version 3's can inflate the read outage of `generated`, and its synthetic nodes take more processor time (2570). Only version 4's samples `/proc` during a row.
- Each version restarts at its own longest backlog: the benchmark added 47,000 edit records for version 3, and 17,000 for version 4.
- A run's faults follow each other on one cluster, once each. A row lasts 12 s after its fault.
- Later commits were not measured. They include changes to the start of logging, to repair beside an unconfirmed holder, and to reads before a volume's verdict.

| | Version 3 | Version 4 |
| --- | --- | --- |
| Duration of each run, s | 317, 274, 266 | 473, 428, 422 |
| Core-seconds that the host withheld | **147**, **121**, 11 | 22, 25, 24 |
| Installing the clients, compiling and building the dataset, s | 504 | 169 |

## Outages

The longest write; the longest read, in seconds. The resident size is the active server's peak, without its spare. The last column is the load's longest write after the row, while the benchmark restores the standby.

| Fault | Version | Run | `generated` | `java` | `go` | `rust` | Heartbeat p99, ms | Resident, GB | Write afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cold-restart` | 3 | 1 | 8.245; 8.221 | 6.636; 4.781 | 7.871; 6.341 | 6.961; 5.236 | 37 | 10.03 | 2.61 |
| `cold-restart` | 3 | 2 | 7.119; 7.668 | 6.031; 4.734 | 7.147; 6.368 | 5.392; 5.052 | 45 | 10.04 | 2.81 |
| `cold-restart` | 3 | 3 | 6.926; 6.664 | 5.760; 4.523 | 6.947; 5.913 | 5.969; 5.381 | 50 | 10.11 | 2.23 |
| `cold-restart` | 4 | 1 | 6.111; 5.521 | 4.876; 3.657 | 5.975; 5.111 | 5.206; 3.971 | 39 | 10.62 | 1.14 |
| `cold-restart` | 4 | 2 | 6.210; 5.833 | 4.332; 4.047 | 6.391; 5.415 | 5.550; 4.374 | 36 | 10.61 | 1.21 |
| `cold-restart` | 4 | 3 | 5.779; 5.235 | 4.768; 3.920 | 5.804; 5.108 | 5.081; 3.969 | 25 | 10.60 | 1.63 |
| `spare-restart` | 4 | 1 | 3.486; 2.783 | 3.116; 2.339 | 3.463; 2.390 | 3.315; 2.427 | 56 | 10.74 | 1.67 |
| `spare-restart` | 4 | 2 | 3.387; 2.851 | 2.933; 2.325 | 3.263; 2.380 | 3.006; 2.410 | 36 | 10.77 | 1.17 |
| `spare-restart` | 4 | 3 | 3.414; 2.822 | 2.801; 2.320 | 3.157; 2.397 | 2.983; 2.441 | 34 | 10.73 | 1.54 |
| `planned` | 3 | 1 | 0.697; 0.719 | 0.274; 0.115 | 0.754; 0.250 | 0.391; 0.419 | 25 | 10.12 | 0.09 |
| `planned` | 3 | 2 | 0.494; 0.428 | 0.231; 0.079 | 0.546; 0.252 | 0.332; 0.287 | 29 | 10.13 | 0.06 |
| `planned` | 3 | 3 | 0.394; 0.342 | 0.167; 0.086 | 0.403; 0.164 | 0.231; 0.253 | 18 | 10.11 | 0.05 |
| `planned` | 4 | 1 | 0.530; 0.464 | 0.194; 0.115 | 0.366; 0.197 | 0.407; 0.313 | 2.0 | 10.67 | 0.03 |
| `planned` | 4 | 2 | 0.557; 0.609 | 0.184; 0.094 | 0.578; 0.327 | 0.374; 0.320 | 1.5 | 10.86 | 0.03 |
| `planned` | 4 | 3 | 0.486; 0.397 | 0.200; 0.068 | 0.586; 0.256 | 0.373; 0.225 | 2.1 | 10.66 | 0.03 |
| `kill` | 3 | 1 | 0.324; 0.322 | 0.177; 0.119 | 0.453; 0.192 | 0.265; 0.228 | 47 | 10.05 | 2.62 |
| `kill` | 3 | 2 | 0.258; 0.233 | 0.174; 0.121 | 0.219; 0.166 | 0.190; 0.153 | 23 | 10.06 | 3.38 |
| `kill` | 3 | 3 | 0.273; 0.238 | 0.154; 0.081 | 0.272; 0.196 | 0.240; 0.172 | 36 | 10.13 | 2.01 |
| `kill` | 4 | 1 | 0.276; 0.179 | 0.093; 0.054 | 0.270; 0.118 | 0.159; 0.133 | 2.1 | 10.74 | 1.53 |
| `kill` | 4 | 2 | 0.409; 0.343 | 0.218; 0.049 | 0.343; 0.276 | 0.255; 0.123 | 2.5 | 10.77 | 1.06 |
| `kill` | 4 | 3 | 0.489; 0.358 | 0.148; 0.030 | 0.238; 0.232 | 0.200; 0.224 | 2.3 | 10.73 | 1.29 |
| `pause` | 3 | 1 | 1.207; 0.983 | 0.936; 0.476 | 1.167; 0.963 | 1.065; 0.986 | 54 | 10.13 | 0.23 |
| `pause` | 3 | 2 | 1.264; 1.090 | 0.519; 0.403 | 0.785; 0.457 | 0.572; 0.559 | 43 | 10.13 | 0.32 |
| `pause` | 3 | 3 | 0.761; 0.706 | 0.477; 0.362 | 0.693; 0.463 | 0.637; 0.515 | 34 | 10.44 | 0.22 |
| `pause` | 4 | 1 | 0.686; 0.637 | 0.429; 0.344 | 0.678; 0.480 | 0.414; 0.426 | 2.1 | 10.74 | 0.14 |
| `pause` | 4 | 2 | 0.515; 0.473 | 0.403; 0.260 | 0.498; 0.402 | 0.433; 0.403 | 2.5 | 10.71 | 0.11 |
| `pause` | 4 | 3 | 0.601; 0.463 | 0.374; 0.300 | 0.576; 0.364 | 0.460; 0.408 | 2.3 | 10.76 | 0.15 |

## The restarts' timelines

Seconds from the start of the process, in the order of the runs. The kill came 0.07–0.17 s before it. A spare's times count from the exit of the killed process.

| | Version 3, cold | Version 4, cold | Version 4, spare |
| --- | --- | --- | --- |
| JVM started | 0.69, 0.58, 0.57 | 0.50, 0.58, 0.54 | 0.03, 0.03, 0.03 |
| Blocks loaded | 1.81, 1.41, 1.33 | 1.32, 1.60, 1.42 | 0.51, 0.48, 0.65 |
| Checkpoint loaded | 2.48, 2.31, 2.28 | 2.57, 2.80, 2.26 | 1.25, 1.19, 1.24 |
| Log replayed | 4.53, 4.32, 4.16 | 3.40, 3.79, 3.47 | 1.88, 1.69, 1.77 |
| Coverage reached | 4.53, 4.33, 4.16 | 3.40, 3.80, 3.47 | 2.44, 2.28, 2.27 |
| Safe mode ended | 4.96, 4.82, 4.35 | 3.53, 3.80, 3.47 | 2.65, 2.49, 2.49 |
| First write | 5.05, 4.90, 4.36 | 3.53, 3.86, 3.53 | 2.67, 2.51, 2.51 |
| The worst client's longest write, minus that | 3.2, 2.2, 2.6 | 2.6, 2.5, 2.3 | 0.8, 0.9, 0.9 |

Version 4's core-seconds until the benchmark saw it writable. Version 3 does not report them.

| | All threads | The reports' network threads | The parallel pool, which loads the checkpoint | C2 | C1 | RPC |
| --- | --- | --- | --- | --- | --- | --- |
| Cold | 63.8, 66.5, 54.4 | 17.0, 17.1, 16.4 | 19.1, 19.8, 13.7 | 11.1, 12.7, 10.4 | 3.7, 3.8, 3.5 | 4.4, 4.2, 2.2 |
| Spare | 44.0, 42.3, 44.1 | 17.8, 16.9, 17.3 | 13.6, 13.2, 13.8 | 5.0, 5.0, 5.5 | 0.7, 0.7, 0.7 | 2.5, 2.5, 2.6 |

## What the runs show

- **A failover's heartbeat p99 is 1.5–2.5 ms, against 18–54 ms.** That is the expected effect of [2620](2620-spreading-the-barriers-heartbeats.md), and its first measurement with 900 nodes.
  A restart's still misses its target of 20 ms: 25–39 ms when cold, which overlaps version 3's range, and 34–56 ms with a spare.
- **The cold restart is shorter in each pair, but the size of the gain is uncertain.** The only pair from which the host withheld little had 5.80 s against 6.95 s. The medians differ by 1.0 s,
  which is less than version 3's range of 1.3 s, and version 3's quiet runs in 2570 took 6.33 and 6.60 s. The replay is the clear part: 0.8–1.2 s instead of 1.9–2.1 s, for a shorter backlog.
- **The spare's report threads take as long as a new process's** in all three takeovers, so the slow sweep of [2322](2322-restarts-at-full-scale.md) did not recur ([2600](2600-a-restart-is-bound-by-the-disk-and-the-compilers.md)).
  The spare still waits 0.5–0.6 s for coverage after its replay, and then 0.2 s for the grace period. Its first write alone comes later than the target of 2 s.
- **A planned failover and a kill do not differ beyond the runs.** The kill's median is higher, 0.41 s against 0.27 s, as in 2570, so a small regression is not ruled out. It was not traced.
- A pause is shorter in each pair: 0.52–0.69 s against 0.76–1.26 s. Version 3's two long ones are from its disturbed runs, and it had 0.68–0.90 s in 2570.
- While the standby starts again on the same machine after a restart or a kill, a write takes up to 1.1–1.7 s, against 2.0–3.4 s. After a kill, that is longer than the failover itself.
- The resident size is about 0.6 GB larger.

## What they do not show

- A gain over 1559b490 (2570) or over the spare's 4.5–4.9 s (2322). Those ran on other machines.
- A failover to a server that has run for long: every successor had been restarted shortly before.
- A row without a fault, separate machines, and the `java-3.3`, `rust-generated`, `plugin` and `s3` clients.
- When the host withheld its time. Only each run's total is known, and the logs were not kept.

## The baseline

As in [2701](2701-outages-against-hdfs.md), commit 9122d01 was not run again. Its longest writes are from other machines and another harness, so the ratios of the medians are rough.

| Seconds | 9122d01 | 9b803cfb, `generated` | Ratio |
| --- | --- | --- | --- |
| Cold restart | 20.97, 24.35, 23.36 | 6.11, 6.21, 5.78 | 3.8 |
| Kill | 2.51, 1.84, 2.17 | 0.28, 0.41, 0.49 | 5.3 |
| Pause | 2.63, 2.01, 1.95 | 0.69, 0.52, 0.60 | 3.3 |
| Planned | 1.05, 0.36, 0.24 | 0.53, 0.56, 0.49 | **0.7** |
