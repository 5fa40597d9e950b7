# A lagging journal node without peers never caught up

**Found by:** An independent tester (a model), by reading the code. The simulator confirmed it.

**Cause:** Only peers supplied the batches before the writer's window.

**Fix:** Partly fixed. The writer relays committed batches to a node that has made no progress for four election timeouts. A node
that lags behind the trimmed logs still needs a peer, for its checkpoint.

**Test:** `FailoverTest.laggingNodeThatOnlyServersReachCatchesUp`. `nodeThatOnlyServersReachCatchesUpWithTrimmedLogs` is expected
to fail.

**Cost:** The active server carries that traffic.
