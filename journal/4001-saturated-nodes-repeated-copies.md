# Saturated nodes repeated copies

**Found by** a developer (a model); see [3570](3570-the-order-rate-of-a-rack.md).

**Symptom.** With 300 synthetic nodes and 1 million blocks on 4 cores, the 146,288 copies of a rack took 188,985 orders. The others ended with "no message for 5 s".

**Cause.** A window admitted 256 small copies once its node had finished one. At 35 copies a second, those wait for longer than a copy's timeouts.

**Fix.** `CongestionLimit` bounds each window's number of copies. It doubles with each round trip, and halves with each one in which copies fail, or take a second longer than the
fastest one since the limit was at its minimum. A fixed latency target would have cut a node with slow syncs, or every node behind a slow journal, to four copies.

**A first attempt was slower.** With the limit alone nothing failed, but the repair took 33.6 s instead of 22.9 s, on a busy machine. The likely cause is that paired targets were now full more often, so copies went to random
nodes and opened a connection each. A copy now waits if four paired targets are full.

**Late repair on saturated processors.** `meetsTheDeadlineOfTheStatusOnSaturatedProcessors` makes each task of a node's loop wait, and a copy took about four tasks on its target.

| Change, each added to the row above | Of 400 copies, done at the deadline |
| --- | --- |
| None | About 130 |
| The limit, and one task for many finished reads or writes | 274 |
| One message for many requests or pieces | 356 |
| One message for many orders | All, after 4 s of the 11 |

The simulator charges a wait for each message, and Netty only for each read, so real nodes gain less. Nodes that cannot sustain 300 copies a second still miss the stated time. `BlackBoxIT` was not rerun on two cores without priorities.

**Cost.** A window needs six round trips to open fully, instead of one. Batches need wire version 5.

**Tests.** That test, and `SmallBlockRepairTest.ordersEachCopyOnceIfTheSourcesAreSaturated`, which saw 793 orders for 400 copies without the limit.
The simulator's message observer sees a batch of orders as its single orders, so every checker of orders is unchanged.
