# What else was inside a failover

Each row is a gap in the millisecond timeline of a failover, found as described in
[0140](0140-warm-up-on-a-scratch-state.md). Figures are from 10 million blocks on a shared machine.

## Planned

| Gap | Cause | Change |
| --- | --- | --- |
| About 100 ms on the successor, the first time | The audit log printed a protobuf message by reflection | It formats the fields itself |
| 50–60 ms before the resignation | The old active closed 900 order connections on the apply thread | They have their own event loop. From the demotion to the promotion now takes 16–37 ms, instead of 57–119 ms. |
| Stalls from 500 ms after the promotion | The first census, cold, on 8 cores, and 900 new order connections | The first census waits for up to 3 s. Not measured by itself. |

## Killed

Nobody learns of a killed process until the kernel closes its sockets, and it frees the memory first.

| Gap | Cause | Change |
| --- | --- | --- |
| Before the first socket closes | In a test program, freeing 1 GB of small pages took 192 ms, and 5 GB of huge pages 34 ms | Huge pages for the JVM's heap too |
| Over 100 ms from the first socket to the election | Linux closes descriptors from the highest down, one at a time. The journal connections are among the lowest. | `DescriptorTable` duplicates them to the end of the table |
| 1 s, for one Hadoop client, in three of four kills | The listener also closed last. An idle Hadoop client reconnects to the same server, and we infer that its SYN was lost as the listener closed. | The listener is duplicated too, so it refuses before any client can notice |

With the two duplications, the time from the first delayed operation to the promotion fell from 196–214 ms to 71–128 ms, and
the pause of exactly one second was not seen again. The heartbeat and report listeners got the same treatment without a
measurement. The duplicate also grows the descriptor table at the start, where each doubling used to wait for an RCU grace
period in the accepting thread; that was not measured either, nor was accepting 512 connections for each poll instead of 16.

A helper process that shares the address space (`CLONE_VM`, as in QEMU's asynchronous teardown) would take the freeing of
memory off the path, about 140 ms at full scale. Java cannot start one without native code, so it was not built.

## The harness

| Finding | Change |
| --- | --- |
| A Hadoop client replaces two threads when it fails over, and a JVM starts and ends threads one at a time. With 300 clients in one JVM, they recovered up to 300 ms after the light clients. | 100 clients for each JVM. With 75, the first planned failover took 0.29 s instead of 0.41 s, and kills 0.29–0.40 s instead of 0.25–0.44 s, for two more cores. |
| The clients' configuration was created before HDFS's defaults were registered, so the first failover parsed XML under a lock that all clients share | `HdfsConfiguration`, as a `FileSystem` has |
| The first failover deoptimized the code that all light clients share | `metadata-1` is the first active, so that they fail over once as they start |

The first failover of a run still is the slowest, and it counts.

## Cut off

`--fault cut-off` puts each metadata server behind a relay process, for its clients, storage nodes and journal nodes, and
suspends the active's relay. Unlike in a real partition, the kernel still completes new connections, so such a client waits
for its call timeout instead of its connect timeout; both are 1 s. The relays cost processor time and a second connection
for each client, so the other faults are measured in runs without them.

The first cut-off at full scale found a bug. A deposed server reloads, and closes its report listener while 900 storage nodes
reconnect. A connection that had been accepted but not yet registered was closed by the listener's channel group, and
setting its options then halted the process. `NettyNetworkTest` now covers that order. That run was overloaded before its
fault (a median latency of 352 ms), so its write outage of 1.76 s says little.

## At full scale

95 million blocks, 40,000 operations a second, on the shared machine. The write outage is the longest write from the fault
until 2 s after the backlog has drained, so any stall of the shared disk in that time counts.

| Control's p99 | Planned | Killed | Paused |
| --- | --- | --- | --- |
| 5 ms | 0.48, 0.12 s | 0.46, 0.44 s | 1.43, 1.36 s |
| 17 ms | 0.12–0.63 s in 12, median 0.30 s | 0.48–0.65 s in 4 | |

The 0.48 s was a stall of writes alone, 1.4 s after the handover. In the second run, both servers were writing checkpoints during
several handovers. A planned failover spends under 40 ms without an active server; the rest is 3,000 reconnections and the
backlog. In some of them the light clients recovered 150 ms after the Hadoop clients, for a reason that was not found:
`TIME_WAIT` sockets were a wrong guess, since 3,000 connections took 65–72 ms in each of ten rounds.
