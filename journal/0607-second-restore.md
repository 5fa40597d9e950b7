# A second restore silently lost appended blocks

**Found by:** An independent tester (a model), with `operator/second-restore-loses-appended-block`, and the project's own records
(K3).

**Cause:** `restore-appended` ignored replicas of a skipped incarnation, and succeeded.

**Fix:** It fails and lists those blocks, and `--block` copies them. Accepting them by default was rejected: a history that began
at an older backup may have appended other bytes to a shorter replica, and no stored fact tells the two apart (0300).

**Test:** `RestoreAppendedTest.copiesReplicasOfASkippedIncarnationOnlyWhenTheBlockIsNamed`, which replaces a test that asserted
the silent success.

**Rerun:** A copy of the script, which passes `--block` and keeps its check, passes in both orders.

**Cost:** The operator must name the blocks.
