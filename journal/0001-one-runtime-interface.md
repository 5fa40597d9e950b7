# One runtime interface for production and simulation

## Problem

The journal, the election and the delete protocol are our own, so they need a deterministic simulator, and a simulator
proves little unless it runs the production code. Restart speed needs the opposite: many threads on real sockets.

## Options

| Option | Verdict |
| --- | --- |
| Pure state machines that return lists of actions, with a driver for each node kind | Two drivers per node kind, and the wiring between components (where the bugs of HDFS's failover are) would be outside the simulation. |
| Virtual threads on a deterministic scheduler | JDK 25 has no public API for a custom scheduler. |
| Components written against `NodeRuntime`: event loops, worker pools, disk, network, clock, randomness | Chosen. The simulator implements the same interfaces on one thread, so it runs whole nodes, wiring included. |

The cost is that the simulator interleaves whole tasks, not instructions. The two places where threads share memory,
table snapshots and the replica map, need tests with real threads.

## Details that mattered

- **Event loops are Netty's own.** A journal acknowledgement reaches the apply thread with no thread switch.
- **Netty runs queued tasks for up to 1 s before it polls again** (`maxTaskProcessingQuantum`), and looks at the clock
  only every 64 tasks. We first submitted tasks straight to it. A task that resubmits itself, as the call dispatcher does
  under load, would then have starved the journal's sockets for twice the election timeout. This was found by reading,
  not by a failure. `NettyEventLoop` now keeps its own queue and polls between runs of at most 1 ms.
- **Each protocol has its own port**, instead of one port with a service name in the handshake. Heartbeats then share not
  even an accept thread with reports (I12). The price is five consecutive ports per node.
- **Loops and pools are looked up by name.** A server that rebuilds its state keeps its threads, and 900 storage nodes
  in one benchmark process share theirs.
- **Linux only.** epoll, `mmap` and huge pages are used with no fallback, so there is one code path to test.
