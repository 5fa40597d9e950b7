# 0560: Full scale on separate machines

Loopback hides the network. `keelfs-bench install`, `fleet` and `load` therefore run the dataset, the synthetic storage nodes and the checked
load against given addresses, and `outage --cluster-conf --synthetic-storage` adds the real clients.

## Method

95 million blocks, 900 nodes, 3,000 clients and 40,000 operations a second, with default settings. Each of two deployments had nine AMD EPYC
virtual machines: two metadata machines of 8 cores, three journal nodes of 2, two fleet machines of 5 and two load machines of 8. Traffic crosses
a user-space tunnel, which takes up to two cores of a machine and saturates at about 50,000 packets a second each way. Processors differ by up
to a factor of two. Runs are on d8d82ee unless they name another commit.

In deployment X, one load machine's clients called the servers' routers, and the other's used local routers. **The second machine was
saturated, so X averaged 37,000 operations a second,** and that half's reads queued for up to 200 s; only its answers are used. Deployment Y
was upgraded from 1304c9b, and kept the old storage nodes and formats. All of its load then used local routers.

Network faults last 15 s. A cut drops packets in both directions; a dead machine is cut off, killed and then restarted.

## Outages

The longest operation of each probe, in seconds, one figure for each run. "Load" is the longest write of X's direct half within 10 s.

| Direct | `generated` | `java` | `java-3.3` | `go` | `rust` | `rust-generated` | Load |
|---|---|---|---|---|---|---|---|
| Control | 0.38 | 0.50 | 0.49 | 0.75 | 0.55 | 0.57 | 0.55 |
| Planned | 0.36, 0.27 | 0.32, 0.30 | 0.37, 0.26 | 0.58, 0.54 | 0.44, 0.36 | 0.46, 0.29 | 0.44, 0.40 |
| Kill | 0.96, 0.72 | 0.93, 0.58 | 0.99, 0.50 | 1.33, 0.56 | 1.16, 0.56 | 0.99, 0.65 | 1.16, 0.41 |
| Pause | 0.56, 0.35 | 0.48, 0.53 | 0.47, 0.52 | 0.66, 0.63 | 0.53, 0.52 | 0.56, 0.54 | 0.69, 0.56 |
| Dead machine (X, Y) | 1.34, 1.12 | 29.0, 28.8 | 28.8, 28.8 | 3, 3 fail | 4, 4 fail | 4, 4 fail | 1.65 |
| Client cut | 1.25 | 29.8 | 29.8 | 29.8 | 29.9 | 29.9 | 1.56 |
| Storage cut | 1.64 | 1.62 | 1.53 | 1.88 | 1.75 | 1.72 | 1.66 |
| Delay (X, Y) | 4.48, 3.01 | 4.75, 1.28 | 4.77, 2.96 | 15.7, 15.1 | 6.28, 13.7 | 6.03, 16.3 | 13.8 at its end |
| Cold restart (3 runs) | 12.7–13.0 | 12.3–13.3 | 12.3–12.5 | 12.9–14.1 | 12.6–13.2 | 12.5–12.8 | 15.4, 26.0, 18.2 in all |

| Local router | `generated` | `java` | `java-3.3` | `go` | `rust` | `rust-generated` |
|---|---|---|---|---|---|---|
| Control | 0.37 | 0.36 | 0.37 | 0.52 | 0.48 | 0.47 |
| Planned | 0.41, 0.41 | 0.43, 0.46 | 0.50, 0.48 | 0.58, 0.68 | 0.46, 0.67 | 0.47, 0.52 |
| Kill | 0.50, 0.65 | 0.46, 0.53 | 0.67, 0.55 | 0.77, 0.63 | 0.61, 0.78 | 0.61, 0.65 |
| Pause | 0.61, 0.52 | 0.58, 0.58 | 0.58, 0.53 | 0.76, 0.66 | 0.69, 0.60 | 0.67, 0.53 |
| Dead machine (X, Y) | 0.45, 0.35 | 0.51, 0.35 | 0.40, 0.33 | 0.81, 0.45 | 0.49, 1.99 | 0.55, 2.19 |
| Client cut | 0.49 | 0.42 | 0.43 | 0.86 | 0.58 | 0.59 |
| Storage cut | 1.62 | 1.58 | 1.64 | 1.73 | 1.71 | 1.74 |
| Delay (X, Y) | 0.55, 0.41 | 0.46, 0.30 | 0.47, 0.30 | 0.79, 0.48 | 0.67, 1.72 | 0.66, 2.58 |
| Cold restart (2 runs) | 12.4, 13.1 | 12.5, 12.9 | 12.4, 13.1 | 12.9, 13.6 | 12.8, 13.5 | 12.7, 13.0 |

No client had a wrong answer or a lost write. The load, `generated` and the clients of local routers had no failed operation. Y's Rust cells
took 2.4–5.2 s with no fault (finding 3). Under delay the server hands over within 2 s, but direct clients stay with the delayed router.

Further runs hit a machine that was not the active's, or missed the probes, and are left out. In one, metadata-0's machine stayed dead for six
minutes by mistake. Direct clients other than `generated` had about 1,000 failures and timeouts in those runs.

## Cold restart

The target of 8 s is missed, and so is the heartbeat p99 of 20 ms. Times are seconds from the start of the process, with the page cache dropped.
The versions ran on different machines, not alternately. 1304c9b's load was all direct and saturated the tunnel, so the figures support no ratio.

| | d8d82ee | 1304c9b |
|---|---|---|
| Edit backlog, thousands | 158, 170, 179 | 101, 132, 184 |
| JVM started | 0.6, 0.6, 0.7 | 0.6, 0.9, 0.7 |
| Blocks loaded | 2.8, 3.0, 3.3 | 2.9, 3.6, 5.1 |
| Checkpoint loaded | 7.6, 8.3, 8.2 | 6.2, 10.2, 19.8 |
| Log replayed | 11.5, 11.6, 12.1 | 7.6, 14.3, over 20 |
| First write | 11.5, 11.6, 12.1 | 16.3, 18.4, over 20 |
| Longest write of the whole load | 16.8, 29.2, 20.1 | 20.4, 66.7, 68.9 |
| Heartbeats above 20 ms, in 20 s | 9%, 8%, 9% | 51%, 43%, 68% |
| Worst 5 s heartbeat p99, ms | 515, 279, 310 | 909, 883, 1,185 |

The processors are saturated for 10 s, and the server gets 6.5 of the 8. Reports take 27–29 core-seconds, the checkpoint 17–19 and the JIT
compilers 14–16. Replay ends last, alone for 1 s. The backlog is twice the steady state's, because earlier faults had delayed checkpoints. In two
runs the standby was killed 0.2–0.3 s late, and was active meanwhile. With no fault, 4% of the heartbeats exceeded 20 ms. One restart of e59308d,
amid overlapping faults, left safe mode after 16.9 s.

## Elections

The two hours are not reached. Every election followed an injected fault or a planned failover.

| Commit | Minutes | Operations a second | Checkpoints | Result |
|---|---|---|---|---|
| e59308d | 7.1 | 40,000 | 36 | No election, no suspected node |
| e59308d | 34.5 | 40,900, with a backlog of reads | 174 | The same. The active reported an impairment in 11 samples of 2 s, which was not traced. |
| d8d82ee (Y) | 17.8 | 40,000 | 89 | No election, no suspected node |
| d8d82ee (X), with faults | 23.6 | 37,000 | 91 | No unplanned election, no suspected node |
| d8d82ee (Y), with faults | 6.6 | 39,000 | 36 | No unplanned election; finding 3 |

## Upgrade from 1304c9b

In one run the journal nodes and both servers were upgraded in 64 s, at 38,000 operations a second on the new generated configuration. It had one
election, no failed operation and no lost write. The longest write took 3.3 s; reads queued in the tunnel before and during it. Storage nodes were
not upgraded, because synthetic ones lose their written replicas with their process, so the upgrade was not finalized.

## Cold scan

A real storage node with 311,000 empty replica files on 12 volumes started with its caches dropped, on one disk limited to 12 × 125 operations a
second. All volumes served after 10.1, 9.5 and 9.7 s on e59308d, and after 9.4, 9.7 and 9.9 s on 1304c9b, alternately. The scan takes 8.0–8.6 s.
The start makes 6,900 reads, which need 4.6 s at that limit. Nothing was changed ([0423](0423-cold-scan.md)). A whole site's power loss was not run.

## Findings, all open

1. **A restarted standby can fail to load a checkpoint for as long as the peak load lasts.** The active writes one every 12 s, and journal nodes
   keep two. A server that needs longer than that to fetch its missing chunks finds them deleted, and starts again. With Y's uncompressed
   checkpoints six attempts in a row failed, for four minutes, until the load stopped. On X up to two in a row failed. There is no standby
   meanwhile. Journal nodes should retain a checkpoint that is being read.
2. **Two of three cold restarts were followed by copy orders,** 8,758 and 2,511. The blocks sampled had the length of the load's new files, and
   about 9,700 replicas of live files were then deleted. The cause is unconfirmed. A light client completes a file without waiting for its
   injected replicas, so a storage host that is 2 s behind truthfully answers that it has none. An acknowledgement in `ReplicaInjector` would
   decide that. Another 13 orders came three minutes after interrupted pipelines.
3. **Rust writers on storage nodes of 1304c9b make the new server suspect healthy nodes,** up to 450 of 900, for `CLIENT_FAILURES`. It began with
   the probes; the old nodes logged failed next members, and the Rust client connections that closed before an acknowledgement. No write failed
   for it, and X had none.
4. One local router carries less than 20,000 operations a second; three were enough.

## What failed

With all clients direct, the active's tunnel was 95% busy at the peak rate, so the backlog after a restart never drained. Probes started for each
row needed 47–82 s on the loaded machines and missed their faults, so they then ran continuously.
