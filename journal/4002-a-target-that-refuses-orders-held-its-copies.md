# A target that refused order connections held its copies for a minute

**Found by** a developer (a model), as the remainder of [3317](3317-a-dropped-order-connection.md).

**Cause.** A copy whose order connection has ended may have succeeded, so its target is asked. That question needs a new order connection. Without one, the server waited 60 s and then guessed.

**Fix.** After a refused question the server asks on the report stream, which the node dials. The node closes its order connections, so no delayed order can start, and lists its running copies after all its earlier changes.
A replica that is neither reported nor running is missing. That is evidence and no timeout. The old wait remains for nodes of the previous release, and for a stalled report stream.

**Time.** The copy is ordered again about 2 s after a connection is reset. A firewall that drops packets adds the 5 s until the old connection counts as dead, and the 5 s of a connection attempt. It was not run on real processes.

**A regression of [4001](4001-saturated-nodes-repeated-copies.md), found while reading this path.** A batch of finished writes can run before the task that appends their changes to the report. An answer in between, also to a new active server's barrier,
would have listed a copy neither as running nor as reported. The node now appends its pending changes before every answer. That race has no test.

**Tests.** `RepairProgressTest.repeatsAnInterruptedCopyWithinTheStatedTimeIfItsTargetRefusesOrders`, and `awaitsARunningCopyWhoseTargetRefusesOrders` for the other direction.
The test of the old wait now runs its targets at wire version 4, with the same assertions.
