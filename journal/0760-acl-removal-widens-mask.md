# Removing an absent ACL entry widened the mask

**Found by** an independent tester (a model).

**Symptom.** `setfacl -R -x user:carol` undid a `chmod 600` on files that had no entry for carol.

**Cause.** `AclEditor` recalculated the mask of every scope that the request named. HDFS does so only where an entry was removed.

**Fix.** A removal is first reduced to the entries that exist.

**Test.** `AclRemovalTest`, for both scopes, fails without the fix. The original reproduction passes.

**Cost.** None. Masks that were already widened stay so.
