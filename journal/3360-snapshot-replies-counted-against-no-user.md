# Bug: replies about snapshots counted against no user

Found in a review of the design (by a model), and not reproduced on a cluster.

**Symptom.** While commits are slow, pipelined comparisons of up to 64 MiB each could fill the heap.

**Cause.** `CallDispatcher` had a list of the queries with large results, which lacked the three about snapshots.

**Fix.** It lists the small queries instead, so a new one counts as large.

**Cost.** Those replies pass through the caller's network thread once more.

**Test.** `CallDispatcherTest.boundsTheResultsThatAwaitACommit`, with `ListSnapshotRoots`.
