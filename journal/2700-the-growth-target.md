# The growth target: 300 million blocks

Commit 6a425b53, on an otherwise idle virtual machine with 32 AMD EPYC processors and 128 GiB, which all processes share. a4c0e4ef was not run, because its dataset alone takes over 20 minutes.
**A cold restart stops writes for 12.8–14.1 s against a target of 7 s, in 30.7 GB against 32. The restart at 150,000 calls a second has no result.**

```sh
O="outage --blocks 300000000 --nodes 3000 --clients 10000 --server-cores 0 --warm-up 20 --interval 12 --timeout 90s --client generated,java
   --set journal.checkpoint-bandwidth=2GB --set checkpoint.cache-bandwidth=2GB --count 3"
bin/keelfs-bench $O --fault cold-restart,planned,kill
bin/keelfs-bench $O --fault cold-restart --rate 143000
```

The dataset took 6 to 7 minutes. The bandwidths shorten the aging of its checkpoints, which still took 432 s.

## 40,000 operations a second

One run, from which the host withheld 80 core-seconds. **Our timeout of 865 s ended it in its second kill, so the final check of the acknowledged changes did not run.**
No finished row had a failed operation, a wrong answer, an unplanned election or a copy order. Cells are the longest write; read, in seconds.

| Fault | `generated` | `java` | Heartbeat p99, ms | Longest write while the standby returns | Resident, GB |
| --- | --- | --- | --- | --- | --- |
| `cold-restart` | 13.71; 12.91 | 12.44; 8.92 | 364 | 2.8 | 30.7 |
| `cold-restart` | 14.11; 13.12 | 12.73; 9.05 | 332 | 2.3 | 30.7 |
| `cold-restart` | 12.84; 10.41 | 11.16; 7.88 | 284 | 2.5 | 30.7 |
| `planned` | 0.36; 0.21 | 0.20; 0.13 | 151 | 0.1 | 30.6 |
| `planned` | 0.77; 0.55 | 0.29; 0.11 | 150 | 0.1 | 30.7 |
| `planned` | 0.32; 0.24 | 0.21; 0.10 | 133 | 0.1 | 30.6 |
| `kill` | 0.20; 0.13 | 0.10; 0.06 | 99 | 2.0 | 30.7 |

Feature version 2 took 22.4 s in 27.8 GB, with a heartbeat p99 of 59 ms, in one run on another machine ([0570](0570-where-a-restart-spends-its-processors.md)).

| Seconds from the start of the process | | The server's core-seconds until it was writable | |
| --- | --- | --- | --- |
| JVM started | 0.68, 0.61, 0.58 | All threads | 172, 179, 165 |
| Blocks loaded | 3.46, 3.11, 2.71 | Reports | 65, 70, 63 |
| Checkpoint loaded | 6.57, 6.61, 6.31 | The pool that loads the checkpoint | 43, 45, 44 |
| Log replayed | 7.71, 7.90, 7.51 | C2 | 30, 31, 27 |
| Coverage reached | 10.58, 10.50, 9.42 | RPC | 11, 11, 10 |
| First write | 10.91, 10.80, 9.71 | C1 | 5, 5, 5 |

| The third restart, seconds from the fault | Half | 90% | Last |
| --- | --- | --- | --- |
| Nodes reconnected | 2.6 | 2.8 | 2.8 |
| Report permitted | 2.8 | 3.4 | 3.9 |
| Report sent | 6.1 | 6.7 | 7.3 |
| Report swept | 9.6 | 9.6 | 9.7 |
| Clients' first read | 8.3 | 8.6 | 10.5 |
| Clients' first write | 11.2 | 11.6 | 12.9 |
| Writes drained | 12.0 | 13.0 | 14.3 |
| Reads drained | 13.9 | 14.6 | 15.1 |

## What stands in the way

- **The processors.** In the first 18.3 s of the first restart the machine was 11% idle. The server took 238 core-seconds, the synthetic nodes 136, the load 88 and the routers 37.
  The threads that load the checkpoint waited for a processor twice as long as they ran. The server's own 165–179 core-seconds would fill all 32 processors for 5.2–5.6 s.
- The sweep ends 2.3 s after the last report has been sent, and the last client's first write comes 3 s after the server's. The replication scan takes 24 core-seconds in that period.
- The heartbeat threads waited for a processor for 29% of the time, and ran for 23%.

## 150,000 calls a second: failed

**This machine does not carry that load with 3,000 nodes and 10,000 clients, even without a fault.** In the 47 s before the first restart it completed about 107,000 a second, with a median of 8.5 s and a p99 of 19.7 s.
The aging had taken 560 s, and our timeout of 820 s ended the run before the first row. The host withheld 698 core-seconds from this run. The overload was not profiled.
