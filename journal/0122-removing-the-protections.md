# The scenarios with their protections removed, again

[0034](0034-scenarios-and-their-protections.md) could not make the report storm order a copy, and made it find a silent node only
once in two runs. The fault was partly the scenario's: it polled the server's status five times a second, and a wrong silence
ends with the node's next heartbeat. The server now logs each node that it finds silent, and the scenario reads that log.

Each row is one run with a temporary edit, 900 nodes, and real metadata server and journal processes, on an 8-core virtual machine.
Orders are counted where the nodes receive them.

## Report storm

300 clients at 2,000 operations a second. The pause lasts 12 s, which is also the absence timeout.

| Build | Blocks | Silent nodes | Declared lost | Copies | Heartbeat p99 after the restart and the pause |
| --- | --- | --- | --- | --- | --- |
| As it is | 10 million | 0 | 0 | 0 | 80 and 40 ms |
| **A pause counts as silence** | 10 million | **875** | 0 | 0 | 49 and 43 ms |
| **The same, and one timeout from the last heartbeat** for every kind of absence, as in HDFS | 10 million | **809** | **446** | **52** | 96 and 77 ms |
| As it is, with `report.chunk-window` 256 | 40 million | 0 | 0 | 0 | 74 and 224 ms |
| **Heartbeats queue behind reports on one thread**, same window | 40 million | 0 | 0 | 0 | **11,256 and 7,459 ms** |

So the protections are layers, and copies need two of them removed. Even then there are only 52, probably because the nodes that were absent
but not lost held the repair gate shut. Queued heartbeats miss the latency target 500-fold, but made no node silent: they arrived
late and still regularly.

Two attempts gave no evidence. A silence timeout of 3 s, meant to scale the storm down, failed the unmodified build too: 900
handshakes on a cold JVM take longer than that on 8 cores. Queued heartbeats with the single timeout never finished the first start
at 40 million blocks; we stopped it with 95 silences logged.

## Late rack

One million blocks.

| Build | Copies after safe mode | After the failover | In all | Deletes |
| --- | --- | --- | --- | --- |
| As it is | 0 | 0 | 3,252, for the node that died | 0 |
| **The gate ignores unaccounted nodes** | 115,044 | 159,804 | 162,731 | 109,294 |

## Stale replicas

One million blocks, and 100 changed files.

| Build | Old copies counted | Offered to readers | The only reachable copy | Copies | Deletes |
| --- | --- | --- | --- | --- | --- |
| As it is | 0 | 0 | Kept | 0 | 100 |
| **A stale replica is deleted without confirmed survivors** | 0 | 0 | **Deleted** | 0 | 102 |
| **The restarted server ignores stamp and length** | **25** | **25** | Not reached | | Orders had not stopped after 150 s |
