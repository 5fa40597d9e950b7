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
connection is newer than every promise. A voter with an old disk cannot have caught up by then, because its promise
shuts out every earlier writer, so the report vouches for the disks that promised.

With five nodes, two could report at different times: the first recovers, and only then the second loses its disk. We found that by
reading, and first excused two nodes only if neither log ended after the adopted one. That stopped elections for good when one had
an uncommitted record, in about 1 of 3,000 seeds aimed at the journal. Now all non-voting
nodes are asked at one moment, and each must report no vote both before and after it, on one connection. A node closes its
connections when it starts a recovery, so none was voting at that moment. A node that repairs one damaged record and finds another during the
same election escapes this argument; its disk was then damaged throughout, unless the second damage is new.

`WitnessTest` scripts the four steps, and fails without the fix. The model is unchanged, and does not cover this rule.

## A stale mark

In 2 of 20,000 seeds of the journal simulation, two of three nodes ended without a vote. One had returned with an old disk that lacked
a promise to a failed candidate. The writer admitted it, so the next node's disk was replaced. Only then did the candidate's
high-water mark arrive, and the first node started a recovery that no writer could finish. Admission already shows that a forgotten
promise is not part of a won election, so an admitted node now renews the promise and keeps voting. The model has always done so.
