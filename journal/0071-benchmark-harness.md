# The benchmark harness

**Problem.** One 32-core machine has to hold two metadata servers, three journal nodes, 900 storage nodes with 280
million replicas, and 3,000 clients at 40,000 operations a second, and the load must check every answer.

## The dataset is a function

Names, sizes and placement are computed from the seed and an index, so the load knows every right answer without a copy
of the namespace. Only block ids and stamps come from the system under test; they are in one mapped file (1.1 GB), and
the volumes' inventories in another (4.2 GB). KeelFS's state is built by applying about 170 million edit records to the
production classes. That takes 190 s at full scale, not the minute that was planned, so a dataset is built once and
hard-linked into each run. Its profile was flat, and no faster path was tried.

## Wrong guess: 3,000 unmodified Hadoop clients fit

The estimate was 0.2 ms of processor time for a call. The measurement was 0.6 ms (4.4 cores at 7,000 operations a
second), 42% of it in `futex`: a call passes through the caller, a sender thread and a receiver thread. On an idle
machine, 3,000 such clients completed 18,000 to 28,000 operations a second of the 40,000 that were due, and their
latency passed 50 s with no fault.

| Load | Result at 40,000 operations a second |
|---|---|
| 3,000 Hadoop clients (commit `8e8b4b9`) | Collapses; the machine is saturated |
| 300 Hadoop clients and 2,700 light clients | 7.3 cores, and the longest write without a fault takes 0.04 s |

A light client sends the same calls on its own connection, and follows Hadoop's timeouts, back-off and failover with the
same call ids. The two kinds agree: in six cold restarts, the Hadoop clients' longest write was within 0.6 s of that of
all clients, and in most within 0.1 s. `--hadoop-clients 3000` restores the first load on a larger machine.

## Other choices

- **Two lanes for each client**, for reads and for changes. With one, a read would queue behind a write that safe mode
  refuses, and the read outage would always equal the write outage.
- **Storage nodes are shared by both systems.** HDFS's simulated DataNodes use the same inventories and the same data
  transfer server, so only the metadata servers differ.
- **`posix_fadvise` instead of `drop_caches`**, which needs root and would disturb other users of the machine.
- **A bug in the checker.** It first took a location reply that ends before an unreported block for a wrong answer. That
  is allowed, and the clients now ask for the rest.
