# Where snapshots spend their time

Two runs of `keelfs-bench snapshots --blocks 1000000 --small-files --nodes 30` at 598b69a9 had four cores for everything, and shared their disk with other work. The second was profiled. Nothing ran at full scale.

## The diff

A warm diff of 100,000 scattered changes took 1.4 s: 0.86 s on the apply thread, 0.23 s in Hadoop's client, and the rest in encoding and 12 or more round trips. Three quarters of the server's time were loads of table rows,
most of them in the histories of the unchanged children of changed directories: a bucket, a chain of rows, and a chain of copies.

These are the thread's times in one process, for a million files in directories of 15, after the first diff:

| | s |
| --- | --- |
| Before, three runs | 0.84–0.93 |
| Prefetch a directory's histories, and then test each child as before; one run | 0.71–0.73 |
| Take each step for all children at a time, and test them from its results; three runs. Chosen. | 0.60–0.66 |

A process's first diff takes 1.0 s instead of 1.1. The run through a client was not repeated, and should still be above 1 s.

**Wrong guess.** I expected the prefetch to remove two thirds of the misses' time. Batches of 15 are too short for that, and the accessors, which the server does not inline, then dominate.

**What stands in the way.** The walk reads about eight unchanged children for each change. A list of changed children for each directory would avoid that, and costs every first change of an inode another row.

## Restart

From "blocks loaded" to "checkpoint loaded" took 0.64 to 0.76 s without the snapshots, and 0.67 to 1.07 s with them. The whole restart was shorter with them, because the JVM started faster in those runs. So the 1 s of
[2400](2400-directory-snapshots.md) did not recur, and three restarts on four cores cannot confirm 0.2 s.

## Create and delete

Both are one record of constant work, and their medians are those of any commit. A reclaim record took about 0.7 ms, and all of them a tenth of the apply thread.

| Another client's change, ms | Median | p99 | Maximum |
| --- | --- | --- | --- |
| Idle, first run | 2.0 | 22 | 276 |
| During the deletions | 3.9 | 924 | 1,285 |
| Idle, second run | 3.7 | 47 | 182 |
| During the deletions | 3.9 | 106 | 225 |

The first run's stall is untraced. The second run's profile has no work that could explain one, and the idle tail points at the shared disk. A run with a disk of its own would decide it.
