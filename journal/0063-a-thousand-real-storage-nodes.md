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
