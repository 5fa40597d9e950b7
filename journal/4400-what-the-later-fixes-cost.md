# What the later fixes cost

Three alternating runs of the previous release, 598b69a9, and of b01c11be, on a virtual machine with 32 AMD EPYC processors and 128 GiB. No run was rejected.
All six exited with 0, and none had a violation, an unplanned election, a copy order or a needless order.
**The runs show no cost in the worst client's write outage after a restart.** In the first two pairs a cold restart takes 4.8–5.1 s against 5.8 s, and a restart with a spare 2.8–3.3 s against 3.3–3.4 s.
The host disturbed the third pair, in which the cold restart took 7.5 s against 10.3 s.

## Method

That of [3590](3590-the-speed-ups-at-full-scale.md), with a new seed and three of its faults. 598b69a9 ran first in each pair, and there were no warm-up runs. Each commit built its own dataset, with Temurin 25.

```sh
bin/keelfs-bench dataset --blocks 95000000 --server-cores 0 --seed 6113    # once for each commit, before the runs
bin/keelfs-bench outage --blocks 95000000 --seed 6113 --server-cores 0 --warm-up 20 --interval 12 --client generated,java,go,rust \
  --fault cold-restart,spare-restart,kill
```

Lists are in the order of the runs.

| | 598b69a9 | b01c11be |
| --- | --- | --- |
| Duration of each run, s | 427, 377, 479 | 431, 397, 424 |
| Core-seconds of each run, all processes | 6,796, 6,512, 7,947 | 6,996, 7,051, 7,443 |
| Core-seconds that the host withheld | 44, 23, **1,884** | 20, 18, **208** |
| Delete orders, none of them needless | 521,871; 523,380; 616,866 | 527,829; 539,922; 549,525 |
| The spare's report threads until its first write, core-seconds | 13.9, 14.3, 16.3 | 12.4, 18.3, 17.4 |

## Outages

The longest write; the longest read, in seconds. The last column is the share of the machine that the host took during the outage. The active server had 10.6–10.8 GB resident in 598b69a9, and 10.6–11.0 GB in b01c11be.

| Fault | Commit | Run | `generated` | `java` | `go` | `rust` | Heartbeat p99, ms | Stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cold-restart` | 598b69a9 | 1 | 5.53; 4.65 | 4.75; 3.49 | 5.81; 4.81 | 4.89; 4.49 | 67 | 0 |
| `cold-restart` | 598b69a9 | 2 | 5.55; 5.00 | 4.84; 3.46 | 5.81; 4.94 | 5.09; 3.79 | 53 | 0 |
| `cold-restart` | 598b69a9 | 3 | 10.26; 13.90 | 7.37; 6.04 | 9.67; 6.19 | 7.52; 7.53 | 52 | **18** |
| `cold-restart` | b01c11be | 1 | 4.84; 4.07 | 4.32; 3.17 | 3.98; 3.58 | 4.03; 3.49 | 23 | 0 |
| `cold-restart` | b01c11be | 2 | 5.12; 4.23 | 4.66; 3.30 | 3.86; 3.68 | 4.05; 3.65 | 25 | 0 |
| `cold-restart` | b01c11be | 3 | 7.48; 6.86 | 6.50; 4.97 | 6.12; 5.28 | 6.26; 5.38 | 33 | **5** |
| `spare-restart` | 598b69a9 | 1 | 3.38; 2.83 | 2.93; 2.34 | 3.22; 2.40 | 3.04; 2.48 | 58 | 0 |
| `spare-restart` | 598b69a9 | 2 | 3.31; 2.64 | 2.68; 2.10 | 3.06; 2.11 | 2.72; 2.15 | 77 | 0 |
| `spare-restart` | 598b69a9 | 3 | 6.19; 8.70 | 3.69; 3.57 | 5.18; 4.25 | 4.08; 4.15 | 124 | **20** |
| `spare-restart` | b01c11be | 1 | 2.85; 2.78 | 2.36; 2.05 | 2.68; 2.20 | 2.40; 2.17 | 40 | 0 |
| `spare-restart` | b01c11be | 2 | 3.29; 2.85 | 2.82; 2.54 | 3.18; 2.49 | 2.97; 2.57 | 49 | 0 |
| `spare-restart` | b01c11be | 3 | 3.16; 2.65 | 2.63; 2.29 | 2.84; 2.28 | 2.70; 2.41 | 42 | 0 |
| `kill` | 598b69a9 | 1 | 0.283; 0.199 | 0.144; 0.053 | 0.313; 0.193 | 0.201; 0.227 | 53 | 0 |
| `kill` | 598b69a9 | 2 | 0.224; 0.151 | 0.130; 0.080 | 0.260; 0.156 | 0.168; 0.136 | 55 | 0 |
| `kill` | 598b69a9 | 3 | 0.962; 1.113 | 0.354; 0.197 | 0.755; 0.287 | 0.428; 0.451 | 83 | **13** |
| `kill` | b01c11be | 1 | 0.264; 0.198 | 0.105; 0.052 | 0.183; 0.115 | 0.198; 0.141 | 2.5 | 0 |
| `kill` | b01c11be | 2 | 0.315; 0.227 | 0.089; 0.028 | 0.177; 0.181 | 0.171; 0.120 | 2.9 | 0 |
| `kill` | b01c11be | 3 | 0.255; 0.253 | 0.163; 0.056 | 0.201; 0.094 | 0.156; 0.176 | 2.8 | 0 |

## What the runs show

These comparisons leave out the rows in which the host took part of the machine.

- The cold restart is shorter for every client, most of all for `go`: 3.9–4.0 s against 5.8 s. That is two runs of each commit.
- With a spare, the two commits' ranges overlap. The slowdown of ad9adea6 in 3590 (4.0–5.4 s, with 25–30 core-seconds in the report threads) does not appear.
- A kill does not differ for the worst client: 0.26–0.32 s against 0.26–0.31 s.
- A kill's heartbeat p99 is 2.5–2.9 ms against 53–55 ms. A cold restart's is 23–25 ms against 53–67 ms, and still misses its target of 20 ms.
- A whole run takes 3% and 8% more processor time in the first two pairs, and lasts 1% and 5% longer.

## What they do not show

What the fixes cost by themselves: the commits also differ by all the work on speed since 598b69a9, which may hide a cost. Whether the host alone explains b01c11be's cold restart of 7.5 s.
Commits after b01c11be; a planned failover and a pause; throughput, streaming and S3; separate machines. The logs were not kept.
