# Fences in the start-up safe mode hid a rollback

**Found by.** An independent tester (a model), `safe-mode-fences-hide-rollback`.

**Symptom.** Old metadata was put back, and 40 clients retried a change before the storage nodes started. Safe mode ended, with 10
acknowledged directories missing. A regression of 0733.

**Cause.** The fences of the refused calls grew the log past the nodes' position, in an epoch that the restored journal had issued again.

**Fix.** In the start-up safe mode `CallAttempts` keeps fences in memory, and journals them when it ends, before any change. Also,
`HeartbeatServer` takes a position for its own only if it has sent one as high. That holds for every kind of record, if the first
node to connect has seen the lost history. `wait-healthy` appends no record in safe mode: it stops at an earlier check.

**Test.** `RetriedCallsTest.journalsFenceOnlyAfterTheStartupSafeMode`, `refusesChangeInSafeModeAndAcceptsItsRetryAfterwards` (which
compares all state again) and `SafeModeTest.detectsRollbackAfterTheLogHasGrownInAReissuedEpoch` fail without the fix.
The simulator's `DuplicateWorkload` took every retryable error for a refusal; it now retries one of unknown outcome.

**Rerun.** Passed once without a failover, and once with one.

**Cost.** A failover in the start-up safe mode loses the fences. So its refusal says "The call may still take effect" if an earlier
attempt is unaccounted for.

**Still open.** Roster and operator records still grow the log in that safe mode, and can hide a short rollback if a
failover follows before any node connects. A position would need an id of its epoch's writer.
`SafeModeTest.detectsRollbackAfterTheLogHasGrownBeforeAFailover` is expected to fail.
