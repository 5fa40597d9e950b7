# `alice@DOMAIN` was not `alice`

**Found by** an independent tester (a model).

**Symptom.** `hadoop fs -rm` was denied, and the home directory was not the user's.

**Cause.** The client derives its home from the short name; the server compared the full one.

**Fix.** The short name owns new paths. The full name still matches owners, ACL entries and memberships: shortening alone would have locked users out of stored files during an upgrade, and disabled entries that deny them.

**Test.** `QualifiedUserTest.ownsNewPathsAndTrashUnderItsShortName` fails without the fix. The original reproduction passes.

**Cost.** As in HDFS, equal short names of different domains are one user.
