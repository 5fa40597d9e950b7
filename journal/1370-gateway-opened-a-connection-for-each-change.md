# The gateway opened a connection for each change of many users

**Found by** an independent tester (a model). It is a regression of [1401](1401-gateway-change-outlived-its-client.md).

**Symptom.** With 300 users in turn, the gateway had 3,661 threads after 12 s.

**Cause.** It kept 250 idle clients. A dropped one keeps its connection and threads until Hadoop's idle timeout, even if it is closed, so each change added some.

**Fix.** An idle client is dropped only after a minute, whatever their number.

**Test.** Both cases of `UserFileSystemsTest` failed with the limit of 250. In the tester's script, 31,038 changes in 40 s left 634 threads.

**Cost.** A user has as many connections as it recently had changes at once. Their total has no fixed limit.
