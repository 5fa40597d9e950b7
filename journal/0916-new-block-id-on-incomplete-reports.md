# `restore-appended` made an unreported replica obsolete

**Found by:** An independent tester (a model), with `renumbering-deletes-unreported-replica`. 0909 caused it.

**Cause:** It counted only the reported replicas.

**Fix:** While a volume is unaccounted for, it leaves readable blocks alone, and says how many.

**Test:** `RestoreAppendedTest.keepsAReadableBlockWhileANodeIsUnreported`.

**Cost:** The operator then runs the command again.
