# With two racks, the restart of the second rack stalled

**Found by** an independent tester (a model).

**Symptom.** Blocks that were written during the first rack's maintenance were only on the second. Once that was in maintenance, nothing moved them, and `maintenance wait` timed out.

**Cause.** The rack rule compared a block's number of racks with the number of writable racks, although its own racks were not among them.

**Fix.** A block needs another rack if it has fewer racks than replicas, and a writable rack has none of them. Placement had the same comparison.

**Test.** `MaintenanceTest.copiesABlockOfOneRackWhileThatRackIsInMaintenance` failed without the fix. The tester's script now passes.

**Cost.** Moves for the rack rule also run while one of a block's racks takes no writes.
