# A stale report in an election

## Problem

One of about 500,000 seeds of the [widened simulator](0210-stalled-threads-and-stricter-checks.md) lost a committed record (P1).
It had 48 faults, and needed these in order:

1. Journal node C is catching up from an empty disk, and tells server S that it does not vote. S is paused.
2. C catches up. Node B crashes, and A and C commit a record for server T.
3. A returns with an old disk, which the fault model allows, because C has caught up. B restarts, C is cut off and T crashes.
4. S resumes. A and B are unverified, so their election needs every other node's answer ([0110](0110-witnesses.md)). S takes
   C's last report for that answer, because a link counts as reachable for ten of S's own ticks, and wins without the record.

A node that does not vote is a valid answer: it is the one damaged node that the model allows, so A and B are intact. But that
holds only at the moment of its report, and nothing bounded the report's age except a timeout (I2).

The model did not show it. It has one disk fault in a run, and this needs two in sequence.

## Options

| Option | Verdict |
| --- | --- |
| Never excuse a node | After a power loss that empties one journal disk, the cluster would wait for every metadata server |
| Discard reports after a pause | A delayed message is as stale as a paused reader |
| Ask the node again after the promises (chosen) | One more round, only for a node that does not vote. No new message. |

The candidate sends its confirmation to the non-voting nodes too. They refuse it, and a report that follows the refusal on the same
connection is newer than every promise. The voters then confirm on the connections on which they promised, so their disks are those
that the report vouches for.

With five nodes, two can report at different times: the first recovers, and only then the second loses its disk. So two nodes are
excused only if neither log ends after the adopted one. We found that case by reading, and no seed has shown it.

`WitnessTest` scripts the four steps, and fails without the fix. The model is unchanged, and does not cover this rule.
