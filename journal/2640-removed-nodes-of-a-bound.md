# A replica bound names the nodes that it may exclude

## Problem

A new active server could journal a [replica bound](2360-replica-bounds.md) that was one too low ([2500](2500-bounds-and-reloads-under-test.md)), and then copy a replica of an unreported node.
We expected one cause. Two failing seeds in 1,450 and a reading of the code showed three. Each has a test in `ReplicaBoundTest` that ordered a needless copy before its rule.

| Cause | Found by | Rule |
| --- | --- | --- |
| A lagging report stream adds a replica that the predecessor has trimmed since. The standby had marked a block only if it could already see the replica coming. | The code | Each bound is journaled with a mask of the nodes whose replica it may exclude. Such a replica counts as unreported until its node has reported and answered in this epoch. |
| A trim and a returning volume cancelled out, so no record told the standby that its saved limit was outdated. | Seed 100093 | A returning replica is journaled even under an equal bound. |
| A starting server replayed a loss and a return. Its purge ran after both, and counted as a removal. | Seed 262 | A purge stops once the volume's return is applied. |

## Options for the first cause

| Option | Result |
| --- | --- |
| Mark a block at every bound that another server journals | Four tests of `SuccessorRepairTest` failed. In one, 8 of 24 blocks of an ordinary repair waited for an unrelated node. |
| Count the removals that the standby has seen against the lowerings | Not tried. A failed copy lowers a bound without a removal, so its block would stay marked. |
| A barrier of the standby after each bound | Not tried. It needs a new message, and a running balancer would leave every node unconfirmed. |
| A mask of 11 bits in the record | Chosen. No test had to change. |

The mask is complete because a bound falls in only three ways: a known holder leaves, an expected node is denied or lost, or too few possible holders remain. The last sets every bit.
A standby adds the lost nodes that its own map has.

## Cost

From the layout: the soft state of a changed block grows from 11 to 19 bits, and a journaled bound by one or two bytes. Nodes whose indexes differ by a multiple of 11 share a bit.
A block with such a holder then waits as after a restart, but only if the holder is lost before it has answered, and another node is unreported too.

## Not covered

A checkpoint has no masks. That matters only if a report is older than the checkpoint that its server loads, and the node's later changes never arrive. No seed has shown it.
