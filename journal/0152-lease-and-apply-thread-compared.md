# A leader lease, and reads on the apply thread

Two alternatives to the [read path](0151-reads-and-the-commit-gate.md) were built behind system properties in commit `d6c4781`,
and removed in `fd2acc2`.

- **Apply thread:** no query runs on a network thread. This is the design that [0023](0023-concurrent-reads.md) left without an
  end-to-end comparison. Its reads also wait for all earlier records.
- **Lease:** for 250 ms after the start of a confirmed round, a network thread answers at once if the read's marks have committed.
  Journal nodes refuse candidates for an election timeout after the last sign of a writer.

## Measured

`throughput --blocks 10000000 --no-search --pin-threads --also-at ...`, `production`, three alternating runs with intervals of 2 or
3 s, on a loaded machine. Latencies are in ms, in the order of the runs.

| | A round for each batch (chosen) | Lease | Apply thread |
| --- | --- | --- | --- |
| Median at 105,000 calls/s | 1.6, 0.9, 1.3 | 0.5, 1.6, 0.5 | 7.0, 9.9, 241 |
| p99 at 105,000 calls/s | 23, 6.7, 16 | 6.1, 21, 8.0 | 25, 30, 327 |
| Median at 150,000 calls/s | 1.5, 1.9, 1.8 | 0.6, 7.0, 0.9 | 38, 542, 717 |
| p99 at 150,000 calls/s | 19, 22, 18 | 9.2, 281, 14 | 70, 1,124, 1,374 |
| Most calls/s completed, in thousands | 403, 333, 381 | 386, 321, 377 | 152 (no more was offered), 107, 96 |

## Decision

Concurrent reads give about three times the throughput in every run.

The lease halves the median and the p99 in two runs of three, and saves about one core at 105,000 calls a second. It does not raise
throughput, because one round serves hundreds of reads under load. In exchange, a stale read becomes possible when a clock stands
still, as in a suspended virtual machine, which breaks I2. A killed active's successor must also wait for the lease instead of
starting when the connection closes. That is up to 500 ms, the whole failover target; it follows from the rule and was not timed.
No operator should want that for a millisecond, so there is no switch.
