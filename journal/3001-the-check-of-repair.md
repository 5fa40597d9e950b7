# The simulator's check of repair

## Problem

The check of the replica bound had [exemptions](2641-exemptions-of-the-bound-check.md) for whole blocks: after an unknown bound, a seal, an order to a lost node, any damage, a raised target, or a loss
beside an unreported replica. A block that had once lacked a replica could be copied freely within an epoch. No check failed for a wait.

## Rule

`RepairChecker` has none of those.

| Direction | Check |
| --- | --- |
| No needless copy | In the task that decides on a copy, the disks and the running copies lack a replica or a rack. An independent tester (a model) showed that the first version missed a repeated copy. The run fails only if that order is delivered, because a deposed server may decide on old state. |
| No wait for an unrelated node | A committed digest names only nodes that a record has given the block, or whose disk has had it. Only an appended block, or one of version 4, may be without a digest. In the end each names exactly the holders. |
| No copy after a later restart | After every record and change of a disk, the digest names every holder. It is looked up among all sets of nodes, without the server's decoder. |

The simulator does not time waits. `HolderDigestTest.copiesExactlyTheMissingReplicas` does: after random losses, replaced disks, vanished files, failed volumes, interrupted copies and truncates,
it expects exactly the missing copies within 10 s, beside two unreported nodes.

## What counts as a replica

A server cannot know a file that no node has reported. These count only from the digest that adds their node, one replica at a time:

- one that a fault takes from the trash, or brings back on an old disk;
- the second file of a block, if the listed one or its volume fails in the 5 s before the node removes it (seeds 3001230 and 3100872).

A replica that passes a second verification counts once that report has arrived.

## What it found

Five of the bugs that [3000](3000-holder-digests.md) and [3002](3002-returning-volume-unlists-a-current-replica.md) list. Seed [900607](2790-the-final-check.md) was not traced: the code that it failed in is gone, and the seed now takes another course.
