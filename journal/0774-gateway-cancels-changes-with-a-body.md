# A waiting append ran after its client had disconnected

**Found by** an independent tester (a model).

**Symptom.** An `APPEND`, and a `DELETE` with a chunked body, took effect 10 s after the disconnect.

**Cause.** A closed connection cannot be seen behind an unread body, which entry 0761 handled only for `CREATE`.

**Fix.** A change that needs no body discards it first. An append that has waited over 0.5 s reads up to 5 MiB, more than the socket buffers hold, and checks the connection before it writes.

**Test.** `HttpGatewayIT.waitingChangeWithABodyIsCancelledByADisconnect` fails without the fix. The original reproduction passes.

**Cost.** Such an append keeps nothing if it is interrupted within its first 5 MiB.
