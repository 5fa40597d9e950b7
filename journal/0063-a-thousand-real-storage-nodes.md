# A thousand real storage nodes on separate machines

**Problem.** The full-scale benchmarks use synthetic storage nodes in a few JVMs on one machine. They cannot show a fault
that needs real processes, volumes, scans and a network.

**Set-up.** Commit a6ba0fc, from the release archive, with default settings. 26 virtual machines (AMD EPYC): 20 with 4
cores, each a rack of 50 storage processes; 2 metadata servers with 8 cores; 3 journal nodes with 2; one client with 8.
Their traffic passes through tunnels that use the machines' own cores, so times are higher than on a real network.

The data is 25,000 files of four 4 KiB blocks, at replication 3 except for 1.5% at replication 1. The load is 48 Hadoop
clients in an open loop: 64 two-block creates and 320 reads a second, with every byte checked. Orders were counted at the
storage nodes, from their metrics. No operation of the load failed, and no read was wrong.

| Scenario | Result | Copies | Deletes |
| --- | --- | --- | --- |
| No fault | The longest write in a second is about 0.2 s | 0 | 0 |
| Active killed, 3 times | Write outage 0.34, 0.67 and 0.59 s; read outage 0.18, 0.50 and 0.46 s | 0 | 0 |
| S1: both servers killed and restarted, 3 times, so that 1,000 nodes report at once | Write outage 4.6, 4.9 and 5.8 s; read outage 2.6, 3.0 and 3.6 s. No node was marked absent. | 0 | 0 |
| S2: a rack is down during a cold restart and a failover, then boots one node every 0.5 s | Safe mode ended at 99.93% coverage. The gate held 17,865 blocks. Reads of the 83 blocks that only this rack had waited, and then succeeded. | 0 | 0 |
| S3, first part: with a rack down, 984 files are appended to, truncated, overwritten or deleted | The client computed beforehand that 7,036 replicas on other racks would become obsolete | 45 | 7,036 |
| S3, second part: the servers restart, and that rack reports first while all others are paused | Of the 984 files, the 246 deleted ones were absent and the 738 others were refused. The client had computed that the rack holds 380 stale replicas. | 0 | 380, all on that rack |
| All 1,000 storage processes killed and restarted at once, without load | Healthy after 44 s; every file verified | 0 | 0 |

- The 45 copies were not traced one by one. They fit the truncated blocks that were written with a holder absent, which
  is a witnessed deficit: about 15% of 246.
- In each cold restart, replaying about 200,000 records, with no checkpoint yet, took 1.5 to 2.2 s. The reports were
  complete within 11 ms of its end.
- A storage process took 93 MB (median of one rack), and 95 MB by the end, above the 90 MB target. Every process had been
  scraped, which loaded the JVM's management classes. Storage nodes no longer export JVM metrics: on one machine, a nearly
  idle node then went from 80.8 to 81.4 MB with its first scrape. The large run was not repeated.

## The full-size report storm over the network

The benchmark's dataset of 95 million blocks, with its 900 synthetic nodes on two 8-core virtual machines, and one
metadata server and the journal on a third. There was no client load and no log to replay, and the checkpoint was in the
page cache. The server was killed and restarted three times.

| Restart | Checkpoint loaded | 99.9% coverage | Safe mode ended | Worst heartbeat p99 in 3 s, for each sending machine |
| --- | --- | --- | --- | --- |
| 1 | 1.8 s | 16.8 s | 18.8 s | 0.2 s, 2.1 s |
| 2 | 2.6 s | 25.7 s | 27.7 s | 0.4 s, 3.7 s |
| 3 | 1.4 s | 19.7 s | 21.7 s | 0.4 s, 2.9 s |

No copy or delete was ordered, and no node was declared lost. The server's peak was 9.2 GB resident. It received 2.5 GB
in a restart, not the 1.6 GB that the roofline assumed, at roughly 1 Gbit/s.

**This misses both the 10 s and the 20 ms target.** One sending machine had finished within about 10 s, while the other
needed twice as long and had all of the multi-second heartbeats. That points at that machine or its tunnel, which
heartbeats and reports share, and not at the server; it was not profiled. Its unfinished volumes were journaled as absent
after 10 s, and returned with their reports. At the very first start, which took 30 s to reach coverage, about 45 nodes were
also marked absent together. On a 1 Gbit/s link the reports alone take 20 s, so a 10 s restart at this scale needs a faster one.

Two journal nodes could not bind a port at first, and one stayed down throughout. The local cluster had chosen ports inside
that kernel's ephemeral range, which it now avoids; the socket that held the port was not identified.
