# Full-scale restarts and failovers, with two minutes of orders

Three alternating runs of each commit, with every client, on an otherwise idle virtual machine with 32 AMD EPYC processors. Each fault was followed by two minutes
of peak load, and each run by a full replication scan. No run ordered a copy or a needless deletion, and none had a failed operation, a wrong answer or a lost write.

```sh
bin/keelfs-bench outage --blocks 95000000 --server-cores 0 --warm-up 20 --interval 121 --fault cold-restart,kill
```

| Longest operation, s | `cold-restart`, 4a24d60 | 0576e85 | `kill`, 4a24d60 | 0576e85 |
| --- | --- | --- | --- | --- |
| `generated` | 7.89, 8.68, 7.44 | 6.99, 6.87, 8.70 | 0.32, 0.30, 0.23 | 0.56, 0.65, 0.75 |
| `java` | 6.74, 5.76, 6.62 | 5.89, 5.68, 6.32 | 0.20, 0.26, 0.20 | 0.31, 0.33, 0.30 |
| `java-3.3` | 6.83, 5.79, 6.64 | 5.82, 5.68, 6.35 | 0.22, 0.22, 0.17 | 0.29, 0.39, 0.35 |
| `go` | 7.70, 6.53, 7.42 | 7.06, 6.60, 7.54 | 0.45, 0.30, 0.34 | 0.58, 0.67, 0.76 |
| `rust` | 7.41, 6.28, 6.69 | 6.02, 5.80, 6.55 | 0.30, 0.21, 0.22 | 0.39, 0.44, 0.41 |
| `rust-generated` | 6.51, 6.28, 6.74 | 6.05, 5.81, 6.63 | 0.26, 0.30, 0.26 | 0.38, 0.40, 0.36 |

The host withheld 279, 33 and 43 core-seconds from 4a24d60, and 28, 16 and 213 from 0576e85. The failover's cost was not traced to single fixes.

An earlier series had `cold-restart` alone, `--interval 120` and 6d47d60, and no needless order either. Its `generated` cells were 7.09, 7.08 and 7.25 for 4a24d60,
against 8.22, 7.48 and 6.87. Neither series repeats the 2 s that [1261](1261-cost-of-the-fixes.md) found for a cold restart of 9286017.
