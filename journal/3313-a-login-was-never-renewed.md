# Bug: a client with a keytab failed for good after an outage of the KDC

Found by an independent tester (a model).

**Symptom.** If the KDC was down when Hadoop renewed its login, every later connection failed with "Failed to find any Kerberos tgt".

**Cause.** Hadoop's renewal thread ends at its first failure. Its only other renewal precedes a retry of a handshake, and the generated configuration allowed none.

**Fix.** It allows one.

**Cost.** A Kerberos client whose handshake meets a hung router sleeps for up to 5 s, and waits for that router once more, before it tries the next. Clients with a token do not sleep.

**Test.** `ClientConfigurationTest.secureClientRetriesAFailedHandshake` checks only the key. The tester's reproduction, with a real KDC and tickets of 80 s, is too slow for the suite.
