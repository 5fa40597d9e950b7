# Freeing pairs of owner and group

**Found by** the project's own records. K37: once 100,000 pairs had ever been used, no new user could create a file.

**Cause.** Pairs were never removed.

**Fix.** `OwnershipCollector` marks the pairs of all inodes and of cached `create` outcomes in slices, and frees the others with a
record of feature version 3. Reference counts would have needed a scan of old checkpoints too. Several users can still fill this table or
the ACL table with entries that are in use; they then get the documented refusal, until entries are removed.

**Test.** `OwnershipLimitTest`.

**Rerun.** There is no script.

**Cost.** A new record, and a background scan every minute while 50,000 pairs or more are taken.
