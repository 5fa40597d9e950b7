# No server replayed the previous release's replica bounds

**Found by** an independent tester (a model), in a commit that was never released.

**Symptom.** After a `setrep` on the previous release, every upgraded server exited with an `IndexOutOfBoundsException`.

**Cause.** The [removed-node masks](2640-removed-nodes-of-a-bound.md) were added to an existing record without a feature version, and were read for every block. That commit also changed what a seal does to a row.

**Fix.** [Holder digests](3000-holder-digests.md) need no mask. At version 4, every record changes a bound as it does in the previous release.

**Test.** `UnfinalizedRepairTest` replays a record with only that release's fields, and checks the bound after a seal.
