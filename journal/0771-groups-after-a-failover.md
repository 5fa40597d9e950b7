# A revoked group returned after a failover

**Found by** an independent tester (a model).

**Symptom.** After a refresh and a failover, a user regained the access of a removed group.

**Cause.** Routers send a refresh only to the active server, and a former active kept its cache. A lookup that overlapped a refresh also kept its old result.

**Fix.** A server replaces its cache in each new epoch, before it tells routers that it is active. A refresh replaces the cache too.

**Test.** `AccessControlIT.serverForgetsTheGroupsThatItCachedInAnEarlierEpoch` fails without the fix. The original reproduction passes.

**Cost.** Each user's first call after a failover waits for a lookup.
