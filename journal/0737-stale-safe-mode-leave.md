# A repeated `setSafeMode` ended a later safe mode

**Found by.** An independent tester (a model), `journal/stale-safe-mode-leave`.

**Symptom.** A paused router or server delivered an answered leave after the next entry.

**Cause.** `AdminCalls` forwarded it to the active server without its identity.

**Fix.** It runs only on the server that received it. `SafeModeActions` writes a fence record before and after the action, so a
repeat succeeds without running, or fails if only the first is there. That needs no new format.

**Test.** `SafeModeLeaveTest.delayedAttemptDoesNotEndALaterSafeMode` fails with the fix disabled.

**Rerun.** Passed 3 of 3 times.

**Cost.** Two records for each call.
