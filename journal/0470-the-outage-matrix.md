# 0470: The outage matrix

The benchmarks measured a killed server with a tuned Java client, while other clients failed and other faults stalled
for minutes. `keelfs-bench outage` measures every fault against every client. [0471](0471-the-figures-of-0.1.0.md) lists
the flaws of the earlier method.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| One run for each cell? | All six clients run through the same fault | 120 cells would take hours at full scale |
| Go and Rust | `rclone rcd`, and deltalake's file system handler in one process for each session | A process for each operation measures its start, and has no established connection to lose |
| Endless cells | An operation is reported at `--timeout`. A cluster that does not recover ends its row, and the next row gets a new one. | |
| A stuck thread | ptrace holds the apply thread inside a system call | A hook would not exist in older releases. A thread held in Java code stops the JVM at the next safepoint, which is `pause` again. |
| Cuts and delay | Relays with a thread group for each kind of peer | The test kernel has no netem. Relays cost CPU and accept connections, so separate machines decide. |
| A cold JDK | Servers run on a copy, through `-XXaltjvm`, which is evicted after the kill | The kernel keeps pages that any process has mapped, so evicting the shared JDK, or anything before the kill, leaves them |
| Cores | Two processor sets, inherited at process start | `--pin-threads` is removed, because no operator gets it. This is a change of method, not a gain. |
| An older release | The benchmark's commits applied on top of it | The dataset builder and the synthetic nodes link against the server's classes, which change |
| Repair at the default bandwidth | Smaller blocks at a proportional bandwidth, for the same order rate | 900 nodes at 100 MB/s exceed one machine |

## Wrong guesses

- Probes first had a pure open loop. On a loaded machine, operations outlasted the 50 ms period, and the control row
  showed 2.4–7.2 s while the background load's longest write was 0.24 s. Now at most one operation waits behind the running
  one. The background load keeps its open loop.
- Light clients did not ping. A router relies on pings, so they would have reconnected every 400 ms, unlike real ones.
- Synthetic volumes listed replicas by block id. With 52% of the slots reused, that is no longer a real volume's slot order.
- `--disturb` listed the parent of the directory that it deletes, and took the result for a wrong answer.

## First runs

These test the tool and are not figures: one run each, 20,000–100,000 blocks, at most 1,500 operations a second, on a
machine with a load average of 25–45. The first two rows predate the probes' bounded queue. Times are in seconds.

| Cold restart | generated | java | java-3.3 | go | rust | rust-generated |
|---|---|---|---|---|---|---|
| `1304c9b` | 5.2 | over 12 | 8.4 | 521 failures | over 12 | over 12 |
| `b8e6bda`, with routers | 3.6 | 3.6 | 3.7 | 4.3 | 3.8 | 3.8 |
| HDFS 3.5.0 | 9.9 | over 8 | over 8 | 24 failures | 33 failures | 33 failures |

The other rows showed four problems. The Rust client hung when its router was killed or in a rolling restart. One Rust
write failed beside a paused storage node. One slow storage node cut ingest to 19%. And Hadoop 3.5 with its defaults
stalled on a dead machine despite a client router, probably because it tries the addresses in random order.
