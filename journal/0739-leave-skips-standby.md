# A leave did nothing for a waiting standby

**Found by.** An independent tester (a model), `operator/leave-skips-waiting-standby`.

**Symptom.** The command printed "Safe mode is OFF", and the standby refused changes after a failover.

**Cause.** The leave was journaled only if the active server was in safe mode.

**Fix.** It is always journaled.

**Test.** `SafeModeLeaveTest.leaveEndsTheStartupSafeModeOfTheStandbyAlone` fails with the fix disabled.

**Rerun.** Passed 3 of 3 times.

**Cost.** `dfsadmin -safemode leave` calls each address, and so adds an audit entry for each.
