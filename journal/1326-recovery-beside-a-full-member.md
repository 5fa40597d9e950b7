# A recovery beside a full member made a readable file unreadable

**Found by:** A developer (a model), who left it open in [1118](1118-recovery-without-a-second-node.md).

**Cause:** Every member that had answered counted as a target for the second replica. So the longest replica was finalized, and the copy then failed.

**Fix:** A member with a shorter replica counts only if its heartbeat shows free space.

**Test:** `RecoveryEvidenceTest.keepsTheLongestMemberReadableWhileTheOtherRunningMemberIsFull` failed before the fix. Not run on real processes.

**Cost:** None.

**Still open:** A copy that fails for a reason that the server cannot foresee, such as a partition between the two nodes. [1115](1115-replicas-finalized-under-a-later-stamp.md) has the test.
