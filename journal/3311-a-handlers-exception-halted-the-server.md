# Bug: a handler's exception halted the server, and then its successor

Found by an independent reviewer (a model), from the source. No request is known that triggers it.

**Cause.** `NamespaceService` caught only a client's errors. Any other exception halted the active server, even in a query, and the client's retry then halted the next one.
The fuzzer sent only Hadoop's own calls, so those of the S3 gateway and the feed had never had random arguments.

**Fix.** An exception before the call's first append fails that call, and is logged with its stack. After an append the server still halts, because the call may be partly applied.
`EventLoop.reportDefect` rethrows in the simulator, so that the simulations and the fuzzers still fail on such a bug.

**Cost.** One more field read for each call.

**Tests.** `HandlerDefectTest`. `RandomMessageCallsTest` sends 20,000 random requests of the gateway and the feed to a bucket with a snapshot and an open file. It found nothing.
