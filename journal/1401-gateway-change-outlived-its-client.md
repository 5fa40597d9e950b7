# A cancelled HTTP delete ran after an outage

**Found by.** An independent tester (a model): `gateway-cancelled-delete-runs-after-outage`. The client disconnected 5 s before the servers started, and the file was deleted.

**Cause.** The gateway tests its client's connection when an attempt ends, which during an outage takes a router's answer to a ping. A user's requests shared one RPC connection. A router answers
only the newest call of a connection, and Hadoop sends no ping while other calls are answered. That held for every kind of change.

**Fix.** Each change has an RPC connection that no other request uses meanwhile (`UserFileSystems.acquireClient`). Up to 250 idle clients are kept for later changes.

**Test.** `HttpGatewayIT.waitingChangeIsCancelledWhileALaterRequestOfItsUserWaits` timed out without the fix. The original script keeps the file.

**Cost.** A gateway has up to 250 more RPC connections, with two threads each. A change that a server has begun is still not cancelled ([1346](1346-abandoned-truncate.md)).
