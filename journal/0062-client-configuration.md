# The generated client configuration

**Problem.** Once a failover takes tens of milliseconds, the outage that a client sees is its own back-off and timeouts.

| Choice | Gain | Cost |
| --- | --- | --- |
| Back-off from 10 ms to 50 ms, instead of 500 ms to 15 s | A refusal costs at most 75 ms | Up to 40 calls a second from each waiting client during safe mode |
| RPC timeout of 1 s, instead of 120 s | Only this frees a client from a hung server | The key is global, so it also applies to YARN and to other HDFS clusters. Leases are renewed every 500 ms. A call slower than 1 s is retried. |
| A timeout of 500 ms | Half a second less after a hang | Rejected without a measurement: 1 s already fits the 2 s target, and a busy machine would retry more |
| Data timeout of 10 s, instead of 60 s | A hung storage node stalls a reader for 10 s | A disk that stalls for longer drops out of its pipeline |

The first version set no data timeout, which a review of the pause faults caught. The second gave the write timeout the
same value as the read timeout, and then `hflush` and `close` failed when the first pipeline member hung. The write
timeout is now 30 s longer.

With these settings, the first complete run of `keelfs demo` on a busy shared machine had a write outage of 0.34 s for the
failover and 5.7 s for the cold restart.
