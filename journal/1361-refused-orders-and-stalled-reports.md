# A finished copy was repeated while its target's reports stalled

**Found by** a developer (a model), as the cost of [1171](1171-awaited-node-that-refuses-orders.md).

**Cause.** After a minute of refused orders, a node's unreported replicas counted as missing, although its report connection could be broken or stalled too.

**Fix.** The time runs only while no volume of the node is interrupted. After 30 s the server closes the report connection, which has no
timeout of its own. The replicas count as missing once the node has reported for another 30 s on a new one.

**Test.** `RepairProgressTest.awaitsAFinishedCopyWhileItsTargetRefusesOrdersAndItsReportsStall` saw a second copy without the reset. Not run on real processes.

**Cost.** If the node does not reconnect, the block waits until the node's volumes are declared lost.
