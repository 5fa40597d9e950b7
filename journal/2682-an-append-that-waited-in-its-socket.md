# Bug: an append that had waited in its socket ran after a disconnect

**Symptom.** `HttpGatewayIT.waitingChangeWithABodyIsCancelledByADisconnect` failed once on an overloaded machine. Its log was not kept. Reading found one race in the gateway and one in the test, and either can have been the cause.

**The gateway.** An append checked its connection only if the request was older than 0.5 s ([0774](0774-gateway-cancels-changes-with-a-body.md)). That age starts when Jetty parses the headers. A gateway that is paused or starved parses
them late, so it appended the bytes of a client that had left long before, and may have repeated the request elsewhere. Every append now reads up to 5 MiB and then checks. An append that is interrupted before that adds nothing.

**The test.** It sent a `DELETE` and then closed its side, in two system calls. If the gateway ran between them, it sent the call to a paused router before the disconnect, and the manual leaves that outcome open.

The test now also sends each change behind a status request that waits for the paused routers. The disconnect then precedes the change's first call in every run, and the change is young when it is parsed.
In that form the append failed at its first run before the fix.
