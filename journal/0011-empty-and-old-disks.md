# Empty and old journal disks

## Problem

A node that forgets an acknowledgement or a promise breaks quorum intersection. An empty disk is visible. An old one, such
as a restored snapshot, is not.

## Options

| Option | Verdict |
| --- | --- |
| High-water marks alone | Not enough. Marks trail the log, so a disk that is 50 ms old passes. With the writer dead, it and a lagging node elect a leader and lose records, although the third node is healthy. |
| The node recovers from its peers by itself | Races with messages in flight. It acknowledges a record, loses its disk and recovers from peers that do not have the record yet; the writer then counts the lost acknowledgement. Crash vectors fix that, but need more durable state on every node. |
| Distrust every restarted node until all others answer | Safe, but a cluster with one dead node could never restart. |
| The writer admits the node | Chosen. The writer's log contains all that it ever sent, so there is no race. |

Every restarted node is unadmitted. One that is known to have lost data counts for nothing until it is admitted. Any other
counts when all nodes have answered, or after one second. That second is the one place where a timeout bears on safety, and it
matters only with two faults at once: an undetected old disk, and an unreachable holder of the missing records.
[0110](0110-witnesses.md) later removed the timeout.

## The confirmation round

A promises epoch 6, loses its disk, and is readmitted by the writer of epoch 5. Only then does B promise 6, which gives the
candidate a majority on paper. So a candidate asks its majority again, on the same connections. That costs one round trip and
no sync.

## What the model checker found

The first version accepted a confirmation from any majority. SPIN violated it in 211,264 states with an old disk and two
elections. The case that we reconstructed: A and B promise epoch 3, A returns with an older disk, and the candidate of epoch 2,
which has B's earlier promise, gets A's and C's. All three have promised, A and C confirm, and two writers commit. A
confirmation now needs the same quorum as a promise: admitted nodes, or everyone. `BUG_CONFIRM_WITH_RESTARTED_NODE` keeps the
old rule in the model, and `confirmationByRestartedNodesWaitsForTheRest` is the regression test.

20,000 simulator seeds had passed with the bug.
