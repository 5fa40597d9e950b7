# Recovery ignored the moved replicas of a restored Go append

**Found by:** An independent tester (a model), with `moved-go-append-loses-flushed-bytes`. The file closed at 1,000 of 1,500 flushed bytes, which two running nodes held.

**Cause:** While an append has recorded no length, recovery took a replica outside the pipeline only at the length from before it. That limit guards an append that follows a restore, but Go and Rust
never record a length. A moved replica that a later append had reopened was ignored too.

**Fix:** For a write from before a restore, recovery uses every intact replica of that history, of any greater length, finalized or not. It also looks for them if the members have only replicas from before the append.
A skipped incarnation may have appended other bytes, so its replicas stay under the old rule.

**Tests:** `RestoreTrashTest.recoveryOfARestoredGoAppendUsesAReplicaThatHasMoved` failed before the fix. The reproduction passes.

**Cost:** None.
