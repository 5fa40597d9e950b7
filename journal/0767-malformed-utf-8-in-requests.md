# Different malformed names reached one file

**Found by** an independent tester (a model) for the gateway; a developer (a model) for Hadoop RPC.

**Symptom.** `M%FCller.txt` and `M%F6ller.txt` named the same file.

**Cause.** `URLDecoder`, Jetty's query parser and Hadoop's proto2 messages all replace malformed bytes with U+FFFD. Go and C++ clients can send such bytes.

**Fix.** `UrlText` decodes paths, queries and credentials strictly. `RequestText` refuses a call or a user name with a malformed string. A correctly encoded U+FFFD is accepted, so existing files stay reachable.

**Test.** `HttpGatewayIT.answersWithStatus` and `RpcProtocolTest` fail without the fix. The original reproduction passes.

**Cost.** One pass over the fields of each call; not measured by itself.
