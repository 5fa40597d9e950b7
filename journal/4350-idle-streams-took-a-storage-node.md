# One client's idle streams took every permit of a storage node

**Found by** an independent tester (a model). One JVM held 6,144 reads or 4,096 writes open on three nodes, and another user's read or write of 4 bytes failed after a minute.

**Cause.** `RequestLimiter` was one queue for all clients, and an idle stream keeps its permit.

**Fix.** Each limit has a reserve of an eighth. A client may use it while it holds fewer permits than the reserve has free, so one client keeps the whole limit and cannot take the reserve.
The other permits are still granted in order. A refusal names the client, its count and the setting.

**Rejected.** Ending the longest idle read helps only reads of the Java client, and fails those of Go and Rust. A share of the limit would lower one client's capacity.
A reserve of a quarter could exceed the 1 GiB of direct memory in secure mode, by arithmetic: 7,680 requests with two buffers of 68 KiB, and the idle buffers.

**Cost.** Up to 768 more requests on a node. A node knows clients and no users, so one user with about ten greedy clients can still take the reserve.

**Tests.** `RequestLimiterTest`.
