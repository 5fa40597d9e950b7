# Outages against HDFS at 10 million blocks

[0472](0472-returning-racks-and-outage-comparisons.md) had one disturbed HDFS run, at another rate than KeelFS. Here commit ba502979 and HDFS 3.5.0 alternate, three times each, with the same rate and a grace period of 200 ms.
The machine is an otherwise idle virtual one with 32 AMD EPYC processors and 128 GiB. a4c0e4ef was not run. The six runs took 29 minutes, which left no time for a larger dataset.
**With `generated`, the medians differ by a factor of 12 in a cold restart, against a target of 20, about 28 in a planned failover, and about 17 after a kill.**

```sh
bin/keelfs-bench outage --system SYSTEM --blocks 10000000 --rate 5000 --warm-up 30 --timeout 3m --interval 5 --server-cores 0 \
  --client generated,java --fault cold-restart,planned,kill
```

Cells are the longest write; read, in seconds, in the order of the runs.

| Run | Cold restart, `generated` | `java` | Planned, `generated` | `java` | Kill, `generated` | `java` | Start to coverage | Restart's heartbeat p99, ms | Needless copies | Wrong answers | Withheld core-seconds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| KeelFS | 4.39; 3.66 | 4.33; 3.44 | 0.06; 0.03 | 0.06; 0.03 | 0.05; 0.03 | 0.06; 0.02 | 3.10 | 20 | 0 | 0 | 281 |
| HDFS | 48.37; 47.22 | 60.03; 38.98 | 1.70; 1.62 | 2.70; 3.98 | 1.00; 0.98 | 3.56; 2.50 | 39.75 | 692 | 3,119 | 57 | 10 |
| KeelFS | 4.27; 3.57 | 4.31; 3.21 | 0.06; 0.04 | 0.05; 0.03 | 0.07; 0.04 | 0.07; 0.02 | 3.02 | 18 | 0 | 0 | 34 |
| HDFS | 49.74; 47.91 | 61.75; 41.98 | 1.48; 1.28 | 2.29; 3.28 | 0.96; 0.97 | 3.06; 2.24 | 41.21 | 778 | 2,015 | 31 | 22 |
| KeelFS | 3.50; 3.04 | 3.47; 2.69 | 0.07; 0.04 | 0.08; 0.04 | 0.06; 0.04 | 0.05; 0.03 | 2.57 | 17 | 0 | 0 | 89 |
| HDFS | 48.95; 49.41 | 53.63; 38.01 | 2.14; 2.17 | 2.59; 2.62 | 1.41; 1.38 | 4.74; 3.59 | 40.47 | 711 | 1,334 | 168 | 347 |
| HDFS, an earlier trial beside a dataset's build | 47.05; 45.42 | 49.94; 30.85 | 1.53; 1.37 | 3.33; 3.02 | 1.25; 0.97 | 2.31; 3.58 | Not kept | 649 | 1,755 | 53 | Not known |

HDFS's copies and wrong answers were all in the cold restart. The answer that each run printed was an open with a block that was past the end or had no location. KeelFS had 2.7 GB resident, and HDFS 2.7–3.0 GB without its young generation.

## What stands in the way of a factor of 20

That needs 2.5 s. At this size the restart's fixed costs dominate: the JVM has started after 0.6–0.7 s and the checkpoint is loaded after 1.1–1.5 s, but the replay ends only after 2.5–3.1 s, and coverage is complete by then.
Of the server's 32–36 core-seconds, the compilers take 12–14, reports 8–10, the checkpoint 2 and the apply thread 1.4. The clients need another 0.9–1.2 s after the first write.

## What the runs do not show

- The ratio at 95 million blocks, or at 40,000 operations a second, which HDFS does not sustain. KeelFS's failovers take several times longer at that load ([2570](2570-full-scale-against-the-released-version-3.md)).
- HDFS's failure detection: the benchmark promotes a NameNode at once.

## The baseline

Commit 9122d01 was not run again. These are longest writes at 95 million blocks and 40,000 operations a second, from other machines and with another harness, so the ratios of the medians are rough.

| Seconds | 9122d01 ([0302](0302-figures-against-the-baseline-and-hdfs.md)) | 1559b490, `generated` (2570) | Ratio |
| --- | --- | --- | --- |
| Cold restart | 20.97, 24.35, 23.36 | 7.74, 6.18, 6.62 | 3.5 |
| Kill | 2.51, 1.84, 2.17 | 0.55, 0.33, 0.31 | 6.6 |
| Pause | 2.63, 2.01, 1.95 | 0.80, 0.57, 0.50 | 3.5 |
| Planned | 1.05, 0.36, 0.24 | 0.79, 0.43, 0.51 | **0.7** |
