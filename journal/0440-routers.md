# Hiding a metadata server's failure from every client

## Problem

With Hadoop's defaults, a restart of 6 s cost 23 s and a hung active 120 s. rclone failed on any reset or retryable error, and
deltalake hung when a deposed server closed its connection. A held call is the only form of waiting that all of them survive.

## The two designs

*In the server*: the server holds calls, and a standby forwards them to the active. We built it by running the router's code inside
the server, and it is what `metadata-server` does without `--behind-router`. We did not build the supervisor that keeps the listening
socket and kills a hung server: it cannot prevent the resets that fail Go and Rust.

*A router*: a separate process keeps the connections.

Longest operation in seconds, one run each, on a shared and busy 32-core machine: `keelfs-bench outage --blocks 100000 --nodes 30
--clients 200 --rate 1000 --period 200ms`, with no JVM warm-up and `client.rpc-timeout = 400ms`. The first design was selected by a
temporary edit of `LocalCluster`.

| Fault | In the server: generated | Java | Go | Rust | Router: generated | Java | Go | Rust |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 0.07 | 0.06 | 0.09 | 0.07 | 0.07 | 0.06 | 0.06 | 0.06 |
| Cold restart | 2.68 | 7.07 | 54 failed | 2 failed | 2.53 | 2.46 | 2.54 | 2.49 |
| Planned failover | 0.26 | 0.22 | 0.42 | 0.31 | 0.07 | 0.03 | 0.04 | 0.03 |
| Active killed | 0.13 | 0.06 | 0.09 | 0.08 | 0.10 | 0.03 | 0.04 | 0.03 |
| Active paused | 0.43 | over 10 | over 10 | over 10 | 0.37 | 0.36 | 0.39 | 0.38 |

The first design's kill row is probably luck: after the planned failover its clients were still connected to the standby. The router
is the default. It costs 140 MB and [processor time](0442-cpu-per-routed-call.md).

## Decisions

- **The router takes the server's port.** Separate addresses would have left every existing client configuration unprotected, and
  needed a key that the previous release refuses.
- **Links are multiplexed.** Each client is a virtual Netty channel on the server, so its fair queues, memory limits and cancellation
  apply unchanged. Sessions are opened on standbys in advance, so a failover opens nothing.
- **Attempts are ordered by the client's retry count, then by the router's repeats.** Simply adding one to the retry count would let a
  paused router's repeat outrank the retry that its client had made elsewhere. Direct attempts keep their numbers, so stored fences
  keep their meaning. A client with no retry count gets negative numbers, by which location requests recognize it, and its first attempt
  is fenced too. One gap remains: a Go client with its own timeout and retries, which rclone's lacks, starts again at the first number
  on another router, and so does not fence a paused router's repeats.
- **A deposed server answers a change with `RetriableException`.** hdfs-native repeats a call under a new identity after
  `StandbyException`, which could apply it twice.
- **An active that is cut off from clients only needs no failover.** The other router still reaches it, and a client machine's router
  goes through the standby. With network namespaces and rclone, that took 1.6 s.

## What failed

- We first wanted to keep a Java client's timeout from expiring with responses to unused call ids, but the client does not expect
  unknown ids. It now pings, and the router answers one call with a retryable error and attaches the retry to the running call.
  That failed `dfsadmin -saveNamespace`, which retries nothing, so its calls are exempt.
- `client.rpc-timeout = 400ms` met the target for a dead machine (0.50 s). On separate machines, 400 ms of delay on both metadata
  machines then stalled the client for as long as it lasted. The default is 1 s again, and that target is missed without a local router.
- A stopping router refused calls for some seconds and exited. The outage benchmark's Rust reader hung: hdfs-native 0.12 changes its
  preferred address only after a write, and never wakes a call whose connection has closed. Our test missed it, because its client
  also wrote. The router now closes a connection together with its last refusal.

The simulator does not run routers. `CallForwarderTest` drives their decisions with a fake clock, and the other tests use real processes.
