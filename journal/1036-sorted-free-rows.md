# Rows that were freed before finalization formed a chain

**Found by** an independent tester (a model); 0884 left it open.

**Cause.** A reclaim before feature version 3 sorts the free rows by treap priority.

**Fix.** Partial. From version 2 on, a record states its file ids, so the active server can choose the row. `RowAllocator.chooseRows` takes the rows of a sorted run
in a pseudorandom order, in segments of about 2,048. The depth is still linear, with a much smaller factor. Taking new rows instead would grow the table with every refill.

**Test.** `DirectoryTreeTest.chosenFileIdsBreakTheChainAfterAReclaimInPriorityOrder`: 30,000 entries have a depth below 400.
`recreatedDirectoryIsBalancedWithoutChosenFileIds` is expected to fail: at version 1, what a record allocates is fixed.

**Rerun.** With a server of 4a24d60 as the standby, 30,000 entries were refilled; it then became active and deleted the first 50.

**Cost.** A create that uses such a run walks up to some thousands of free rows.

The tester also suspected that a linear treap still overflows the stack, in a replay too. No operation recurses since 0884;
`changesAndCountsATreapOfLinearDepth` now also reclaims such a directory.
