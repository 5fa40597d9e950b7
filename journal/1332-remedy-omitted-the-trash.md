# After a restore, the status advised `declare-lost` before `restore-trash`

**Found by:** An independent tester (a model).

**Cause:** Only one of the reasons for `unrecoverable_blocks` named the trash, and that of a recorded length came first.

**Fix:** Every reason names `restore-trash --block` if the block is from before a restore. That option also takes a list, as that of `restore-appended` does, and the runbook says when to finalize.

**Test:** `RestoreTrashTest.namesRestoreTrashForARestoredBlockThatLacksItsRecordedLength` failed before the fix.

**Cost:** None.
