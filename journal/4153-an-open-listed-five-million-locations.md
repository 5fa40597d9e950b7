# An open listed five million locations

**Found by** a developer (a model), by reading. It was not run on 512 nodes.

**Cause.** A reply listed every holder of every block. For 10,000 blocks at replication 512 that is seconds of one thread, and far above the 128 MiB that Hadoop's client accepts.

**Fix.** The blocks of a file share 100,000 locations, with at least 10 for each. The sample varies with the caller and the block. If half of it is silent, the responsive holders are chosen from all.
In the page of a listing, a block counts once for each 32 replicas.

**Cost.** Beyond that product of blocks and replication, a reader can miss its local replica, and a scheduler sees only some hosts. Each block's volume numbers are still copied, 20 MB in the worst case.

**Test.** `TaskBudgetTest.opensTheLargestFileAtTheHighestReplication`.
