# Pacing checkpoints

## Chunk syncs against log syncs

[0005](0005-checkpoint-layers.md) suspected that checkpoints delay the log. A probe synced 300 bytes in a loop beside five writers of
2 MiB files, on one disk, for 2.5 s each. The share of *time* spent in slow syncs is what an arriving change meets; the percentiles
of syncs in [0013](0013-checkpoints-on-journal-nodes.md) hid it, because few syncs happen while the disk is blocked.

| Each of five writers | Time in log syncs above 2 ms | Above 5 ms |
| --- | --- | --- |
| Idle | 1–3% | 0–0.3% |
| 200 MB/s, one sync a chunk | 79% | 67% |
| 200 MB/s, overwriting existing files | 56% | 19% |
| 60 MB/s, one sync a chunk | 8% | 0.4% |
| 60 MB/s, written back in pieces of 256 KiB | 10% | 1.4% |
| 60 MB/s, written back without a sync | 29% | 5.5% |
| Deleting 200 MB/s | 15% | 1.7% |

Only the total rate matters much. We had expected that not syncing the servers' caches would help; it is worse, probably because the
log's next flush pays for those bytes. So uploads run at 100 MB/s a node instead of 200, 300 MB/s in all as in the good row, and the
nodes take turns. Reusing files and pacing deletions were not built.

The cost: at 95 million blocks a checkpoint takes 13 to 15 s. At 40,000 operations a second the backlog peaks near 165,000 records with a
standby, and near 265,000 without. By arithmetic both are 20,000 more than before.

## Two writers under overload

A checkpoint under overload once had not finished after 100 s. We did not reproduce that, but the code had a way to it. The active wrote
whenever the backlog was twice the interval, which at 40,000 records a second is after 5 s, while the standby is still writing. Each
server's cache follows the newest checkpoint, so each displaced the chunks that the other's next checkpoint builds on.

Journal nodes now report whether they hear from a standby that has caught up. The active then leaves checkpoints to it, unless none has
appeared for three minutes. A standby whose disk is full therefore delays a checkpoint by that much.

In a search up to twice the saturation rate at 95 million blocks, only the standby wrote, and its checkpoints took 14 and 19 s. The
backlog is the rate times two such durations: it passed 890,000 records. The overload lasted only seconds, so this does not
show where the duration levels off. Its bound is a checkpoint of every chunk, about 100 s at this size.

An active also starts no checkpoint of its own in its first 6 s, when clients drain their backlog.
