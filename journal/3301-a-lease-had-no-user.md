# Bug: another user could change an open file

Found by an independent tester (a model), on a secure cluster.

**Symptom.** bob called `addBlock` with the client name of alice, which an error had told him. That closed her block at its recorded length, so her synced bytes
became unreadable, and he got a write token. The file had mode 600.

**Cause.** A writer's calls compared only the client name. HDFS does the same.

**Fix.** A lease belongs to a client name and a user. `LeaseManager.requireLease`, which all seven calls of a writer and the S3 commit pass, compares both. Leases have
stored their user since feature version 2, so no format changes. A superuser is no exception; it can recover the lease. The refusal is in the audit log.

**Cost.** One string comparison a call. Another user who knows a client's name can still renew its leases, which only delays their expiry.

**Test.** `PermissionsTest.refusesTheCallsOfAWriterFromEveryOtherUser`.
