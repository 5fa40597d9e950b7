# Go appends beside an absent volume

**Problem.** An independent tester (a model) found that 7 of 24 Go appends still failed beside a running node that had lost one volume. Go cannot drop a pipeline member, and the server
left out only silent nodes.

**Rule.** Go's pipeline also leaves out a holder whose replica is on a volume that is journaled as absent and is not reporting. The report state alone was rejected: a volume whose report
stream is only reconnecting would be left out, and its intact replica would become stale. Until the absence is journaled, such an append still fails.

**Check.** `RecoveryEvidenceTest.leavesAHolderWithAnAbsentVolumeOutOfAGoAppend`, with an erased volume and a hung one. Both failed before.
