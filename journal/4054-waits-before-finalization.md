# Before finalization, every repair waited for every unreported node

**Found by** a developer (a model), as a stated cost of [holder digests](3000-holder-digests.md). 598b69a9 did not wait.

**How it showed.** At feature version 4, after a restart with one node in maintenance, the loss or the drain of any other node was not repaired until that node had reported.

**Cause.** No block has a digest at that version, and the replica bounds were only maintained, never read.

**Fix.** A block waits for nobody once as many nodes have reported it as its bound allows. This release never lowers a bound, so `ReplicaBoundTracker` remembers in one bit that all holders had reported before a loss.
Another server's copy, a record of bounds, a new version and the end of an epoch clear the bit. A sealed block is left out, because its shorter replicas are in no bound.

Lowering the bounds again was rejected. That arithmetic caused the needless copies that digests ended, and the previous release would read its records after a rollback.

**Still open.** Until finalization, a block waits for every unreported node if it lost a replica before the last restart, if a copy of it has failed, or if its lost holder never reported to this server.
598b69a9 waited only in the last case. `UnfinalizedRepairTest` has an expected failure for the first.

**Cost.** A bound that the previous release left too low can cost a copy, as it did in that release.

**Test.** `UnfinalizedRepairTest`. One of its cases asserted the wait, and now asserts the copy.
