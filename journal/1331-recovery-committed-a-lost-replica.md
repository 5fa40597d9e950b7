# Recovery committed a replica that was lost while another member hung

**Found by:** An independent tester (a model), by reading. A developer (a model) confirmed it in the simulator: the only remaining replica became stale.

**Cause:** As in [1366](1366-truncate-adopted-a-lost-copy.md), the results of the finalize orders could be as old as the slowest one's timeout.

**Fix:** If any of them fails, the other nodes confirm their replicas until a round has no failure.

**Test:** `RecoveryEvidenceTest.commitsNoFinalizedReplicaThatWasLostWhileAnotherMemberHung` failed without the fix. Not run on real processes.

**Cost:** One more round of orders after a failure.
