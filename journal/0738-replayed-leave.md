# A replayed leave skipped the next safe mode

**Found by.** An independent tester (a model), `journal/replayed-leave-skips-safe-mode`.

**Symptom.** After a crash within a second of a leave, the cluster accepted changes with no block reported.

**Cause.** The saved commit position lagged, so the record was applied after the server had caught up, and passed for new.

**Fix.** `InheritedLog` notes where the journal nodes' logs end when the server catches up. A leave up to there ends a manual
entry, but not the start-up rule. A new epoch ends that range early if only a minority had the tail.

**Test.** `SafeModeLeaveTest.leaveJustBeforeACrashDoesNotEndTheNextStartupSafeMode` fails with the fix disabled.

**Rerun.** Passed 3 of 3 times.

**Cost.** None.
