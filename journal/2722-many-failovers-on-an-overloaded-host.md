# Many failovers in a row, on an overloaded host

**Question.** The failover rows call for 20 faults each at full scale. Does anything fail when they follow each other on one cluster?

**Method.** Commit f6249079 on the virtual machine of [2721](2721-secure-mode-at-full-scale.md), with 900 nodes, 3,000 clients and 40,000 operations a second.

```sh
bin/keelfs-bench outage --blocks 95000000 --server-cores 0 --warm-up 30 --interval 4 --count 7 --client generated --fault planned,kill,pause
bin/keelfs-bench outage --blocks 20000000 --server-cores 0 --warm-up 20 --interval 3 --count 45 --client generated --fault pause
```

**The host withheld up to a third of the processors, so these runs cannot judge a target.** Just before a fault, the median call took 9–210 ms in the first run and up to 3.8 s in the second, against 2–3 ms
on a quiet machine. We therefore dropped the two planned repeats of the first run.

| Blocks | Fault | The longest operation of each, s |
| --- | --- | --- |
| 95 million | `planned` | 4.77, 1.28, 1.08, 4.93, 4.75, 1.07, 1.22 |
| | `kill` | 0.60, 1.64, 0.72, 1.18, 0.81, 0.63, 0.52 |
| | `pause` | 1.28, 0.98, 1.27, 0.68, 0.73, 1.60, 1.36 |
| 20 million | `pause`, 45 times | 0.45–1.65 in 34, and 3.05–17.27 in 11 whose median call had already taken over 100 ms |

No operation failed, no answer was wrong, and no copy was ordered.

**One stall is unexplained.** After the first run's fifth `pause`, the load did not complete within 120 s, which the benchmark counted as a violation. It then started a new cluster, so the first one's writes were not verified.
The machine's disk had 4 GB left four minutes earlier, and a full disk had stopped the journal nodes of an earlier run there. That is the likely cause, but our script deleted the logs.
The second run was meant to repeat the stall with 16 GB free. It did not, and verified its 507,000 written files.
