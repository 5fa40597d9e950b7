# Unavailable volumes, unheard nodes, and tests on 0.1.0

## A replica on an unavailable volume

Finding L of [0480](0480-black-box-check-with-three-clients.md) was fixed for one order of events, with no test. Its kind is wider. A node
answered a fence with "a volume is unavailable", and the server decided from its own view of the reports whether that volume was a lost one.
That view lags, and knows nothing of a replica file that has briefly disappeared. With such a file, and two restarted members that had 700 of
1,400 bytes, 32b373b closes the file (`BlockRecoveryTest`).

| Option | Result |
| --- | --- |
| Require that the node was reporting before the fence, too | The earlier fix. It misses a volume that times out in between, and the missing file. |
| Require that the node has some lost volume | Not built: wrong once a second volume is away |
| **The answer names the volumes that were searched, and the loss of all others must be journaled** | Chosen. The audit of awaited replicas uses the same rule. |

A review found that the first version still listed a missing file's volume as searched if another volume was lost. A missing file now has its
own reason, which is no answer to a fence. That double fault has no test of its own. Older nodes name no volumes, so such a recovery waits for their upgrade.

## Seed 48607803

A successor that could not hear the target of its predecessor's move copied the block for a draining node. P5's text allowed that, but a drain
has no deadline, so the server can wait. The first attempt waited only for the report barrier, and the seed still failed: the target had never
reported to that server. Copies that replace no lost replica now also wait until every node is accounted for, and the seed passes.

The cost: after a restart or failover, one absent node pauses every decommission until it returns or is declared lost.

## Tests on 1304c9b

Two tests had never run on the code whose faults they describe.

| Test | On 1304c9b |
| --- | --- |
| `MemberFailureIT.deadNodeDetectionReadmitsRestartedNodes` | Times out after 2 minutes |
| `BlockedStartTest`, looking for each remedy anywhere in the status | All 5 cases fail; the new namespace acknowledges a `mkdirs` |
