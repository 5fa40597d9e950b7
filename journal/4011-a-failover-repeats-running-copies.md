# A failover repeats the running copies

**Found by** an independent tester (a model). A failover after 22 s of a 30 s copy made the repair take 54 to 55 s and two orders, where 48 s and one are stated. The previous release does the same.
No surplus replica arises. With the default block size and bandwidth, about 5 s of each node's work is discarded.

**Cause.** `OrderReceiver` cancels the copies of an order connection when it closes. Only a hung predecessor leaves its connections open, and [0702](0702-running-copies.md) covered only that case.

**Open.** No fix was attempted. The copies could run on, because the answer to a successor lists them. But the same cancellation ends a copy whose connection drops without a failover, or is closed for a question on the report stream ([4002](4002-a-target-that-refuses-orders-held-its-copies.md)).
A copy that outlives its connection counts in no window of the server, and the server no longer cancels it when its block changes or a holder returns. That needs a design and runs of many seeds.

**Test.** `SuccessorRepairTest.repeatsNoRunningCopyAfterItsPredecessorCrashes` is expected to fail.
