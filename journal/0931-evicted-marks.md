# A retry ran again after its client's mark was evicted

**Found by.** The project's own records ([0731](0731-retry-cache-limits.md)).

**Symptom.** In unit tests only. It was easier to reach than documented: marks left in the order of their creation, so a long-lived
client could lose its mark just after an outcome, 4 million changes after the call.

**Cause.** An evicted mark left no trace.

**Fix.** From feature version 3, a mark in the older half of the ring moves to its head when it is raised. The client of an evicted mark
enters a Bloom filter (`EvictedClients`), and its repeated calls without an outcome fail with "may have taken effect". That error writes no
fence, which would let the next retry run.

**Test.** `RetryCacheTest.recognizesRetryAfterItsClientsMarkWasEvicted` (formerly an expected failure), `keepsTheMarkOfAClientThatKeepsMakingChanges`,
and `RetriedCallsTest.failsEveryRetryAfterItsClientsMarkWasEvicted`. Not run on real processes.

**Cost.** 4 bytes for each evicted client, up to 256 MB. By calculation, up to one new client in 70,000 gets that error when a call of its is
repeated. So does a client that made no change while 2 million others did.

**Still open.** The filters hold 60 to 64 million clients. Such a retry equals the call of a new client whose first attempt was lost, so bounded memory must
either forget or refuse. A filter that is never cleared was built first, and dropped: it would in time fail the calls of most new clients in
every failover. `recognizesRetryAfterAnyNumberOfOtherClients` is expected to fail. The filter is not asked about an attempt that does not look repeated (one that waited in
a paused router, or Go's after a redirect), nor about a client that has a new mark.
