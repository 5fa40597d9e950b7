# The audit log omitted some denials

**Found by** an independent tester (a model).

**Symptom.** Denied `setSafeMode`, `saveNamespace`, `getDatanodeReport`, `listOpenFiles` and `isFileClosed` calls had no line.

**Cause.** `AdminCalls` denies outside the audited service, and requests without an audit name were dropped.

**Fix.** Every denial is recorded, under a generic name if it has no other.

**Test.** `AccessControlIT.auditsEveryDeniedCall` fails without the fix. The original reproduction passes.

**Cost.** None.
