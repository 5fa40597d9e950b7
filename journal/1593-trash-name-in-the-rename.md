# The record of `-expunge`'s rename holds the protected name

**Problem.** The server renamed a client's new checkpoint in a second record ([0932](0932-expunge-with-default-interval.md)). A failover between the two left a name that the same `-expunge` then deleted.

**Fix.** `rename2` chooses the final name before it appends its record. No format changes. If `Current` has an age, because a user has renamed a checkpoint back, a record that clears it comes
*first*, so every prefix of the log is safe. The emptier had the same order wrong. A field in `RenameEdit` would make that rare case one record, but version 3 would still need this path.

**Old names.** Each new active server starts a pass at once, which adds no age and gives unprotected checkpoints their suffix. That also covers clusters that were finalized at version 3 with such names. The pass
takes a second for 64 home directories, and a plain `-expunge` can still delete an old checkpoint that it has not reached.

**Tests.** `TrashEmptierTest.protectsTheCheckpointOfAnExpungeInTheRecordOfItsCall` and `protectsTheCheckpointsOfAnEarlierReleaseAfterItsStart` failed before. No real process was failed over inside an `-expunge`.
