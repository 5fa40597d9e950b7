# Bug: the check of leases visited every recovery in one task

Found by an independent tester (a model), as a lead.

**Symptom.** With 285,000 recoveries that awaited absent nodes, calls were delayed by 0.36 s each second.

**Cause.** `checkLeases` visited every recovering lease with its ancestors, every attempted block and every idle block.

**Fix.** The check copies their ids, and runs in slices of a `RowBudget`. A small check still ends in its first task. A rotating window was rejected, because a reopened block could then inherit the idle time of its earlier state.

**Cost.** A large check takes longer than a second, which delays the next attempt of a failed recovery.

**Test.** `TaskBudgetTest.resumesManyRecoveriesInTheDeepestDirectory`. The planted bug in this check has the same meaning in its new text.
