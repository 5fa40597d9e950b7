# The untraced copies, and a copy whose volume timed out

## Problem

Three observations of needless copies had no cause: four after a restore and a failover, eight in one `late-rack` run ([2561](2561-late-rack-with-the-replica-bound.md)), and six in an overloaded
`mass-replication` run ([2361](2361-passes-over-all-nodes.md)). Their logs are gone, and the servers logged nothing about a copy that succeeded.

## The log

The active server now logs each copy's cause, holders, bound and possible holders. A lost rack has 14 million copies, so each cause gets 20 lines in 10 s. One limit for all causes
would have hidden eight odd copies among 309,000. It still hides an odd copy that has the same cause as a running repair.

## Attempts to reproduce them

One run each, after the rules of [2640](2640-removed-nodes-of-a-bound.md) and [2641](2641-exemptions-of-the-bound-check.md), with every process on 4 cores.

| Run | Needless copies |
| --- | --- |
| 250 seeds of `--restores` with added failovers, and a temporary check of each copy against the disks | 0 of 3,374 |
| `late-rack --blocks 3000000 --nodes 300` | 0 of 29,285 |
| `mass-replication --event return --extra-replicas rack_copies --blocks 500000 --nodes 300 --rate 8000 --clients 600`, with writes of up to 12 s | 0 |

**None is traced.** The runs are smaller than the originals, and were not repeated on the earlier code, so they do not show that those rules removed the cause.

**A wrong guess.** The first check of the restore seeds flagged 40 copies. The four that we read followed faults that include failed volumes. None was left once the check left those volumes out.

## Two other causes

| Cause | Found by | Rule |
| --- | --- | --- |
| A target's volume timed out after the copy's rename. The copy counted as failed and was repeated, and the volume returned with the replica. | A developer (a model), in a seed with snapshots | The node answers that the outcome is unknown, so the server asks before it copies again. That block waits for the volume. |
| For up to 50 ms after a restore was accepted, a bound could be journaled from a limit of the discarded history. | The code; it has no test | The limits are cleared before bounds are written. |
