# An idle Java stream with a long socket timeout can lose its lease (open)

**Found by:** An independent tester (a model), by reading [1112](1112-hung-first-member-keeps-the-lease.md).

**How it shows:** A member that still stores packets is declared lost, because it is cut off from the metadata servers. The stream's next write fails. No saved byte is lost.

**Cause:** Java sends a heartbeat packet after half of `dfs.client.socket-timeout`. A pipeline counts as working for 45 s after a packet, and its lease is recovered 2 minutes later.

**Why it is open:** A later member cannot tell such a client from a hung first member, and the client does not send its timeout. A longer limit would delay the repair behind every hung member.

**Test:** `PipelineFailureTest.reportsWrittenBlockBetweenTheHeartbeatsOfAClientWithALongTimeout` is expected to fail.
