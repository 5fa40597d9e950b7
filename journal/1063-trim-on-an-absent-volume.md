# Excess replicas on an absent volume multiplied orders

**Found by** an independent tester (a model).

**Symptom.** After `setrep` with one disk unmounted, 3,000 blocks caused 4,800 orders a second after a minute, and growing.

**Cause.** A trim chose survivors and victims by node, not by volume. The failed deletion was repeated every 2 s, and each repetition sent its own confirmation every second. The second part was a regression from the tracking of pending deletions.

**Fix.** A trim uses only replicas on present volumes that have no pending deletion. A pending deletion asks nothing while its volume is away.

**Test.** `VolumeOutageTest.trimsABlockWithAReplicaOnAnAbsentVolumeOnceItReturns` and `PendingDeletionTest.sendsNoConfirmationToAnAbsentVolume` failed without the fix. The tester's script now passes.

**Cost.** Such a block keeps its excess until the volume returns or is lost.
