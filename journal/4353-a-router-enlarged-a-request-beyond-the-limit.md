# A router enlarged a request beyond `rpc.max-request-size`

**Found by** an independent tester (a model), in the source. A test confirmed it: a request of exactly 2 MiB closed its connection with "got 2097164".

**Cause.** A router appends up to 42 bytes of fields to the header, and the metadata server applied the clients' limit to the result. The link allowed for 12.

**Fix.** The link and the server behind it allow 64 bytes more (`RpcLimits.addRouterFields`). The router applies the stated limit. **Cost.** None.

**Test.** `RouterTest.forwardsARequestOfTheMaximumSize`.
