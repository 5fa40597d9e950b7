# A Go client's change was taken for another client's retry

**Found by.** An independent tester (a model), `clients/go-client-id-collision-drops-change`.

**Symptom.** rclone's `mkdir` succeeded, and the directory did not exist.

**Cause.** colinmarc/hdfs has 2^31 client ids, its call ids start at 1, and the retry cache compared nothing else. An eviction
mark likewise failed the second client's calls.

**Fix.** From feature version 3, outcomes also hold a hash of user, method and request. That alone would still drop identical
requests, as of a script that runs often. So the router adds a random id of the connection, to outcomes and marks. In the client's
`Execute` (read in 2.0.0, 2.1.1, 2.4.0, 2.8.0 and the newest source), a change is sent again only after a `StandbyException` or a
failed write, and as the first call of a new connection. Only such a call gets no connection id. Call 1 always gets one, and is
therefore not redirected while its outcome is unknown. Before finalization, and against older outcomes, a first attempt that finds
an outcome gets an error.

**Test.** `RetriedCallsTest.runsEachCallOnceIfTwoClientsHaveTheSameId`, `evictedCallFailsOnlyItsOwnRetries` and
`failsCallOfSecondClientWithTheSameIdBeforeVersion3` fail with the fix disabled. `RouterTest` and `NameNodeProtocolsTest` cover
the two new values.

**Rerun.** Passed 3 of 3 times, with 200,000 clients each.

**Cost.** Up to 16 bytes for each entry of the cache's capacity, 10 in a record, and a hash and a copy of each change's request. A
Go client's first call, if it is a change that a partition leaves unanswered, fails after 30 s.

**Still open.** A client that reconnects, has another's id, and sends that client's request under the same call id as its first
call on the new connection. It sends exactly the bytes of a retry.
