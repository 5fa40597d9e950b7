# A failed append kept its lease

**Found by** an independent tester (a model).

**Symptom.** After a failed `APPEND`, the file stayed locked while its user kept uploading.

**Cause.** All requests of a user had one client name, so each create renewed the abandoned lease.

**Fix.** Each append has its own Hadoop client. `recoverLease` in the cleanup was rejected, because a late one could fence the next writer.

**Test.** `HttpGatewayIT.appendSharesNoLeaseWithOtherRequests` fails without the fix. The original reproduction passes.

**Cost.** One client object for each append; not measured.
