# What feature version 4 costs at 2 million blocks

Three alternating runs of each commit, on a virtual machine with 32 AMD EPYC processors. Values are in the order of the runs, and no run was rejected.
None had a failed operation, a wrong answer or a needless order. Orders were counted until a replication scan after the last fault, not for two minutes.

```sh
bin/keelfs-bench throughput --blocks 2000000 --no-search --warm-up 15 --also-at 250000
bin/keelfs-bench outage --blocks 2000000 --server-cores 0 --warm-up 15 --interval 3 --client generated,java --fault cold-restart,kill
bin/keelfs-bench stream --phases stream,small,flush --duration 2 --file-mib 160
```

| | a4c0e4ef | 3de6a085 |
| --- | --- | --- |
| Calls a second, of 250,000 offered | 247,313, 255,089, 251,650 | 251,006, 251,471, 251,733 |
| CPU for each, µs | 51.2, 50.5, 50.8 | 50.0, 49.0, 49.5 |
| p99, ms | 1,000, 248, 257 | 157, 200, 358 |
| CPU for each at 42,000 calls/s, µs | 138, 141, 137 | 126, 131, 130 |
| p99, ms | 6.4, 5.1, 5.0 | 5.1, 5.7, 5.4 |
| `cold-restart`, `generated`, write, s | 5.08, 5.55, 5.01 | 4.86, 5.24, 5.73 |
| The same, read | 4.94, 4.97, 4.86 | 4.47, 4.81, 5.12 |
| `cold-restart`, `java`, write | 3.37, 3.87, 3.83 | 4.01, 4.32, 4.31 |
| The same, read | 3.15, 2.96, 3.02 | 2.80, 3.26, 3.39 |
| Process start to the first write | 2.99, 2.81, 2.84 | 2.64, 3.08, 3.23 |
| `kill`, `generated`, write | 0.25, 0.47, 0.47 | 0.24, 0.36, 0.45 |
| The same, read | 0.26, 0.31, 0.38 | 0.25, 0.37, 0.28 |
| `kill`, `java`, write | 0.20, 0.18, 0.24 | 0.15, 0.17, 0.21 |
| The same, read | 0.11, 0.10, 0.11 | 0.10, 0.11, 0.11 |
| Streaming write, MB/s | 311, 292, 295 | 306, 316, 280 |
| Streaming read, MB/s | 9,454, 8,969, 8,975 | 9,162, 9,179, 9,491 |
| Small files a second | 207, 189, 189 | 198, 177, 182 |
| `hflush` a second | 2,716, 2,689, 2,478 | 2,842, 2,443, 2,644 |
| Core-seconds that the host withheld | 96, 106, 71 | 9, 23, 94 |

The write outage of `java` in `cold-restart` is about 0.5 s longer, and the ranges do not overlap. It was not traced.
Both commits completed about the offered rate, so the saturated rate is unknown. The Go and Rust clients were not compared.

## One run at full scale

fe60f206 alone, once, on another such machine. It had no failed operation, wrong answer, lost write or copy order.

```sh
bin/keelfs-bench outage --blocks 95000000 --server-cores 0 --warm-up 20 --interval 30 --fault cold-restart,kill
```

| Longest write; read, s | `generated` | `java` | `go` | `rust` |
| --- | --- | --- | --- | --- |
| `cold-restart` | 7.30; **11.56** | 6.38; 5.15 | 7.02; 5.57 | 6.57; 5.36 |
| `kill` | 0.30; 0.24 | 0.24; 0.17 | 0.29; 0.22 | 0.32; 0.25 |

The read of 11.56 s is far above version 3's 6.7–7.0 s, and safe mode had ended at 5.6 s. It was not traced. The new waits for unreported blocks ([1570](1570-spark-skips-a-file.md)) are the first suspect.
