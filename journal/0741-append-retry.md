# The retry of a committed `append` failed

**Found by.** An independent tester (a model), `history/append-retry-loses-result`.

**Symptom.** After a lost reply and a lease recovery, `append` threw `LeaseExpiredException`, which reads as a refusal.

**Cause.** The reply was rebuilt from the current lease.

**Fix.** From feature version 3 the outcome holds the file's length and the low bits of the reopened block's stamp. If the lease
has ended, the retry succeeds with that length and a block with stamp 0 and no token, so its first write fails as that of the
original stream would. The other attributes are current ones.

**Test.** `RetriedCallsTest.retriedAppendSucceedsAfterItsLeaseWasRecoveredButCannotWrite` and
`retriedAppendOfDeletedFileSaysThatItTookEffect` fail with the fix disabled. `retriedAppendOfDeletedFileReturnsItsFirstResult` is
expected to fail.

**Rerun.** Passed 2 of 2 times.

**Cost.** One record field.

**Still open.** An outcome has 20 bytes, too few for a status and a pipeline. So if the file or block is gone, before
finalization, and for `addBlock` and `updateBlockForPipeline`, the retry still fails. The error now starts with "The call took
effect".
