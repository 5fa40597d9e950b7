# One rule for an open block's length

## Problem

Five places decided which replica has the acknowledged bytes, and the simulator ran only three. The readers' rule ran on virtual threads in
front of every call, where it hid `prepare` and `findCallerThread`, so every open lost its batching. Its query borrowed Hadoop's statuses
and sent a number as text, and its transfers changed replicas without an epoch.

## Design

Nodes return facts. `AnswerClassifier` turns them into a `MemberAnswer`, and `OpenBlockLength.decideLength` maps the answers to a length, a
wait or a loss risk. A length has two values: what a recovery keeps, and what a reader may see. Recovery passes the results of fences,
readers and `fsync` those of queries, and the idle monitor what the reports predict. `RecoveryAttempt` went from 574 to 174 lines.

| Where the locator could run | Result |
| --- | --- |
| In front of the server, with a selective reply | One more object for each open, and the simulator would need its own wiring. |
| On its own thread, with its own connections | It needs thread-safe copies of the roster and the lease, and a second path for the extension, which needs the epoch. |
| On the apply thread, in `CommitGate` (chosen) | A network thread discards a result with an open block, and the apply thread computes it again. Closed files pay one type test. |

A query has no epoch, and waits for no commit. With an epoch, reads would wait for each node's disk after a failover, and fail after a
rollback of the metadata. The reply still passes the commit gate. The extension changes a replica, so it is an ordinary order.

Asking all members at once looked simpler, but a later member knows of an ack before an earlier one. Go's status and its read could then get
falling lengths, which it takes for a changed file. So members are asked in turn, as before.

Nodes and servers of version 3 know only MEMBER_LENGTH. `DataPortMembers` and `MemberLength` serve them, and go with the next release.

## What changed for readers

A reader now gets no length where a recovery would see a loss risk. One usable replica at the recorded length, beside a longer corrupt one,
gave a short read before (`givesNoShortLengthBesideALongerCorruptReplica`).

## Latency

`getBlockLocations` through a router, in an open loop at 1,000 calls a second, with all processes on 8 cores of a shared virtual machine.
Three alternating runs, in ms:

| File | a4c0e4ef: median | p99 | Now: median | p99 |
| --- | --- | --- | --- | --- |
| Open | 1.06–1.07 | 1.54–1.96 | 1.01–1.06 | 1.67–1.76 |
| Closed | 0.70–0.71 | 1.07–1.25 | 0.65–0.68 | 1.18–1.22 |

An order saves the TCP connection and adds thread handoffs. In three earlier pairs, at a load average of up to 56, an open file's median was
0.83–1.01 before and 0.89–1.88 now, and its p99 2–5 before and 6–33 now. So the handoffs probably cost more on a saturated machine.

## Checks

The tests of `OpenBlockLocatorTest` moved from sockets to the simulator. Random seeds now run the real locator, for Java's streams and for
Go's and Rust's reads, and check that no recovery closes a block below a length that a reader got. Extensions are rare there: 2 in 250 seeds.

Random seeds seldom leave a reader only restarted members. A planted bug that trusts one of them passed 400 seeds, so only the directed tests
guard that rule. "A reader trusts no single member of an append" and "Recovery takes an unreachable member for empty" were not caught in
short runs either (85 s and 400 seeds), and were not run for the default 20,000.

On real processes, an open file read whole with new servers and a4c0e4ef's storage nodes, and the reverse. The transfer between nodes of version 3
was tested only against this release's data port.

## Not unified

`PipelineAssessment` still predicts by itself whether a block would stay readable without a node. `replication` lies below `recovery`, and
that prediction runs off the apply thread. A block that was open at a backup has its own rule ([1531](1531-sealing-a-block-that-was-open-at-the-backup.md)).
