# After a reconnect, deltalake reads a truncated replacement

Found by an independent tester (a model), with a restart of the routers between the open and the read. Not fixed.

**Cause.** hdfs-native creates a client id for each connection (`RpcConnection::connect`), so `ReportedLengths` has no record. The new connection
sends a status call and a request for locations, exactly as a new process does, which must get the new file.

**Considered, not built.** A record for each host and user would fail the first read of unrelated processes, and their reads would remove it.

**Test.** `ReaderTrackerTest.refusesReplacementAfterRustReconnects`, an expected failure.
