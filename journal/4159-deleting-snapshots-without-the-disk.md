# Deleting snapshots without the disk

**Found by** a developer (a model): in one run of [2683](2683-where-snapshots-spend-their-time.md), changes waited for up to 1.3 s while 100 snapshots were deleted. A shared disk was suspected.

The same benchmark ran once more, with `--restarts 1`, on four cores of a loaded machine. A preloaded library replaced every sync by a sleep of 0.3 ms.

| Another client's change, ms | Median | p99 | Maximum |
| --- | --- | --- | --- |
| Idle | 2.3 | 7.6 | 57 |
| During the deletions | 2.5 | 19 | 76 |

So without the disk the stall did not recur, and nothing was changed. One run does not prove the cause, and there was no control with real syncs. Two earlier runs exceeded our timeout of 280 s before they printed a result.
