# A short owner locked its user out on an older server

**Found by** an independent tester (a model).

**Symptom.** After a failover to a server of feature version 2, `alice@DOMAIN` was denied her own new directory. Entry 0772 introduced this.

**Cause.** New paths got the short name before finalization.

**Fix.** They get it only from feature version 3.

**Test.** `QualifiedUserTest.keepsTheFullNameAsOwnerWhileAnEarlierReleaseCanBecomeActive` fails without the fix.

**Cost.** None.
