# After a second restore, recovery closed a file at the length on an old disk

**Found by:** An independent tester (a model), with `second-restore-closes-at-an-old-disk`. A regression of [1334](1334-recovery-adopted-a-skipped-incarnation.md).

**Cause:** The members with replicas of a skipped incarnation counted as the second answer that reveals an old disk, although their lengths were ignored.

**Fix:** A single usable replica that is not known to be complete is not enough beside a longer one of a skipped incarnation. The file waits for `declare-lost --blocks`, which takes the longer.

**Test:** `RestoreTrashTest.recoveryTrustsNoSingleRestartedMemberBesideALongerReplicaOfASkippedIncarnation` failed before the fix. This reproduction and that of 1334 pass.

**Cost:** If the single replica was right, and the other restore was of an older backup, that command accepts the other bytes. The status warns of that.
