# A digest waited for a shorter replica that did not exist

**Found by** the simulator, in seed 520088 ([3506](3506-a-digest-stayed-unknown.md)).

**How it showed.** A block that Go had appended to at feature version 4 never got a holder digest, so its repair would wait for every unreported node.

**Cause.** An append without a new stamp records each node whose report is due as a holder of a shorter replica, and the block has no digest while such a record exists. Only a report of a finalized replica removed it.
In the seed, a member's replica was trimmed 100 ms after the append, and a standby became active later. That server still had the record for that member.
A member that never stored the block, or that is lost, leaves the same record.

**Fix.** The active server asks such a node every 2 s, as it does for an overdue incremental report. The record goes when the node has no replica, has reported a finalized one, or is declared lost.

**Cost.** One order every 2 s for each such record, until it goes.

**Test.** `UnfinalizedRepairTest.waitsForNoUnrelatedNodeAfterAShorterReplicaProvesMissing`. With only this change on the commit that failed, the seed takes the same course, asks that member, and passes.
