# After a restore, replicas that Go extended blocked repair, or were deleted

**Found by:** An independent tester (a model). [1152](1152-longer-replicas-after-a-restore.md) has the symptom and the cause.

**Fix:** A replica with the stamp of a closed block from before a restore, and a greater length, is `UNKNOWN`. So no trim deletes it, repair avoids its node, and
`restore-appended` gives the block a new id. The block table remembers each such block that a copy replaces, so the verdict outlasts the reuse of its slot.

**Tests:** The two tests of 1152, and `RestoreAppendedTest.keepsLongerReplicasWithTheStampOfAReplacedBlockAfterItsSlotIsReused`, failed before the fix. The reproduction passes.

**Cost:** Those replicas keep their space, like the ones that Java appended to. Each replaced block from before a restore takes about 100 bytes of heap, and 25 in a checkpoint, for ever.

**Still open:** The list needs feature version 3, so an unfinalized cluster behaves as before. Two tests in `RestoreAppendedTest` show that, and are expected to fail.
