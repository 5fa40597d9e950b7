# Bug: listing a year of hourly snapshots deposed the active server

Found by an independent tester (a model).

**Symptom.** `lsSnapshot` of 8,760 snapshots caused a failover, and stalled the successor too.

**Cause.** Each snapshot's view of the root walked the root's copies from the newest. Listings, comparisons and reclaims of old snapshots did the same for every entry, also with retained entries, and counted it as one row.

| Option | Verdict |
| --- | --- |
| Slices only | A path of 1,000 levels is resolved in one step, and a listing would stay quadratic |
| A search tree in the rows | A new stored format, which existing rows lack |
| A derived index of one row in 64 | Chosen (`HolderIndex`). No result depends on it, so it needs no feature version. |

A comparison also searched the path of each ancestor of a renamed file again, and now remembers them for a slice. Its slices, and the pages of a listing, end by a `RowBudget`.

**Cost.** By arithmetic, a little over 1 byte of heap for each copy or retained entry that is not its inode's oldest, and a pass over a 64th of those rows at a load. The listing takes 83 ms.

**Test.** `TaskBudgetTest.listsTheMostSnapshotsOfAChangingRoot`, and the tests whose names start with `compares`. `DirectorySnapshotModelTest` also passed 300 seeds with every second row indexed.
