# A writer lost its lease behind stalled report connections

**Found by** a developer (a model), while testing [3571](3571-lease-lost-in-a-report-storm.md).

**How it showed.** The report connections of two members stalled for 12 s without closing. The server saw one finalized replica for 5 s and recovered the lease, so the writer's `complete` failed.

**Cause.** `IdleBlockMonitor` took the members' silence for the loss of their replicas (I8).

**Fix.** When any of its timeouts ends, it sends a probe on the members' report streams. It recovers the lease only if the state persists after they have answered. An answer follows the node's earlier changes.
A node of the previous release cannot answer, and is not awaited.

**Cost.** Such a recovery starts one check of the leases later, which is a second below 4,096 leases.

**Test.** `InterruptedReportLeaseTest.writerKeepsItsLeaseWhileReportConnectionsStall`.
