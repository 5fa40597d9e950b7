# Two observations that stay untraced, and a copy that stays

**Found by** developers (models), in the runs of [3542](3542-overload-on-separate-machines.md) and [3500](3500-where-a-restart-spends-its-time.md), and by the [simulator](3001-the-check-of-repair.md). None is fixed.

## Sixty volumes failed their digest check in a standby's start

Not reproduced. A standby was started seven times under `ingest` load, with 40 nodes, 600,000 blocks, no new checkpoint, and a digest check of each volume every 6 s.
Three starts were paused four fifths of the time, and two for 33 s right after the load of the blocks, which makes the nodes reconnect. No digest differed.
A reading of the full report's accounting, the range sweep, the overflow records and the checkpoint's loader found no race.

One cause needs no bug: a stream that cannot resume leaves replicas in the map that the node has deleted, and the next report then logs the same warning.
The warning did not say which of three comparisons had failed. It now does, with the replica counts.

## One delete of a live block's replica, without a copy

Not reproduced. A trim needs a full target of other confirmed replicas, so without a copy order a client must have written a fourth. Hadoop's client does so when it replaces a pipeline member,
and that run had a stall of 24 s, above the client's timeout. The delete would then be right, and the benchmark's count wrong.
Two pauses of 18 s of all synthetic nodes, under 60 Hadoop clients, caused no pipeline recovery and no such delete.

## A volume fails before a block's second file is removed

The node could list the second file when the listed one's volume fails. That was rejected without a trial. The file would appear on a volume that is already validated, and any change clears a block's rejection in `ReadGate`,
so a stale file would be served until the next restart. To come before the server's copy, it would also have to be listed without the block's lock. The cost of leaving it is one copy for each such block, after two volume failures.
`ReturningVolumeTest` keeps its expected failure.
