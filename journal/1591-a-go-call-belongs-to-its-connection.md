# A Go call is identified by its connection

**Problem.** The first call on a Go client's later connection had no connection id, because it could be the retry of a redirected change. So it matched the
equal call of another client with the same 31-bit id, and was dropped ([0730](0730-go-client-id-collision.md)).

**Rule.** colinmarc/hdfs sends a call again only after a failed write or a `StandbyException`. A router now gives that exception to no Go change that may have run. No
Go call then has effective attempts on two connections, and every one carries its connection's id.

**A trap in the upgrade.** A router of version 3 still redirects such a change. If the next router gave it a new connection id, it would run twice. So a router keeps the
old rule for ids until the server announces a position ([1592](1592-arrival-positions.md)), which it does only after finalization. At first only the upgrade guide kept such routers away. Now a link states its version, finalization refuses while an old router is linked, and servers refuse one afterwards, so that it can redirect only calls that never ran. `UpgradeIT` checks both; the duplicate itself was never reproduced.

**Cost.** A Go change that is in flight when its router is cut off from every server fails after 30 s, with "The call may still take effect". It used to move after 5.5 s.

**Tests.** `RouterFaultIT.runsTheEqualCallsOfGoClientsWithOneId` replaces the Go case of `fencesDeleteThatWaitedInPausedRouter`, which sent one Go call through two routers, and
the expected failure in `RetriedCallsTest`, whose call had no connection id. `CallForwarderTest` covers the partition. No real Go client was run through a partition.

**Rust during a router's stop.** The router now takes a client's kind from `ClientProfile`. On an overloaded machine, hdfs-native 0.12 lost one call in 3 of 6 runs of up to ten router restarts. Three of those runs had
a4c0e4ef beside them, and each build failed one. That is the known race with the end of the connection; it was not rerun on an idle machine.
