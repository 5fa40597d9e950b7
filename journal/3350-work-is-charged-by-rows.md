# Work is charged by row accesses

**Problem.** Seven calls within the documented limits stalled the apply thread. Each loop counted items, and one item could cost 10,000 rows.

| Option | Verdict |
| --- | --- |
| Each loop estimates its items' costs | That was the design. Every estimate missed a factor. |
| Slices end by time | Right in production, but the simulator's clock stands still, so no test could fail. |
| A counter in each `RowTable` | Network threads read the tables too, and would share its cache line. Not measured. |
| A counter for the apply thread only | Snapshots are also listed on network threads. |
| A thread-local `RowBudget`, behind one static flag | Chosen. An access costs one branch while no budget is open, and a thread-local lookup on every thread while one is. Neither was measured. |
| The same budget inside records | Rejected: any refactoring would change what a replay frees. The active could journal its step count, but it builds a record before it applies it. Records use `ReclaimSteps`, whose costs are part of the format. |

A budget only ends a loop between items, so the quadratic items had to go too (3351 to 3358).

**The test.** `TaskBudgetTest` fails any task above 8 million accesses. On a loaded machine 4 billion took 25 s, so that is about 50 ms. Before the fixes:

| Case | Accesses |
| --- | --- |
| Listing 10,000 snapshots | 100 million |
| A concat of 9,999 files after 10,000 renames | 1,006 million; 4,090 million if the snapshots are deleted and not yet reclaimed |
| Undoing 1,500 records of snapshots | 185 million |
| Comparing 20 files that left a renamed path of 997 levels | 1,199 million |
| Comparing 250 files with 4,000 renames each | 36 million |
| Comparing 120 files with 512 KB of attributes | 23 million |
| Deleting 9,999 roots with unreclaimed snapshots | 100 million |

The last four had no script. The largest task now is that concat, with 5.7 million, or 570 for each source.

**Wrong guesses.** The first budget of the test was 4 million, below that linear concat. A slice of 65,536 accesses was twice the old size, which `listsInSlicesBehindManyNewerEntries` showed.
`SliceScheduler` runs slices for a millisecond, which is 250 of them on a clock that stands still, so the test's clock advances with the accesses.

**Not covered.** The test does not reach the limits of open files, ACLs, quotas or S3 uploads, and the replica map is not counted. From reading, these can still be long: the record that accepts a restore marks every open file;
a lookup in a snapshot visits every retained entry of its name; and a reclaim searches anew for each directory below one that thousands of deleted, unreclaimed snapshots have under different names.
