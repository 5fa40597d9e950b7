# An overwrite through the gateway fails at a quota (open)

**Found by** an independent tester (a model).

**Cause.** The temporary file needs quota beside the old one.

**Fix.** None was built. Writing in place at a quota would let an interrupted upload destroy the old file, which is worse than the error.

**Test.** `HttpGatewayIT.overwritesAFileAtTheNameQuota` is expected to fail.

**Cost.** None.
