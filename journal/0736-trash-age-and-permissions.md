# Access times, permissions and large trashes (K11)

**Found by.** The project's own records.

**Symptom.** An access time between 1970 and 1989 expired a checkpoint. A user could have the server delete a tree by renaming it
into a trash. Only 64 checkpoints aged.

**Cause.** Ages and clients' times shared one range of values; only a rename with the trash flag was checked as a delete; a pass
read one page.

**Fix.** From feature version 3 the age is stored negated, which no client can set, and is shown as 0. Any rename of a directory
into a trash, or that makes it a trash or a home with one, needs the permissions of a delete. A pass continues page by page.

**Test.** `TrashEmptierTest.doesNotTakeAnAccessTimeOfAClientForAnAge`, `refusesToMoveIntoATrashWhatTheUserMayNotDelete` and
`agesEveryCheckpointOfALargeTrash` fail with the fixes disabled.

**Cost.** Finalization restarts the age of existing checkpoints. HDFS allows those renames. Permissions are checked at the move,
not again at the expiry.
