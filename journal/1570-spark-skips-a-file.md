# Spark skipped a file whose block was unreported

**Problem.** With `ignoreCorruptFiles`, Spark skips a file after any `IOException` but `BlockMissingException`, `AccessControlException` and
`FileNotFoundException`. A reader that had used up its retries threw the server's `RetriableException`. A job returned 4,000 of 5,000 rows.

**What the client allows** (Hadoop 3.5.0's source). `getBlockLocations` unwraps no `BlockMissingException`, so only the stream can throw one: after it
has opened its file again 3 times (12 with the generated configuration) for a block without locations. A client of `hdfs://HOST:PORT/` retries nothing,
and its first attempt equals that of an HA client. So no attempt of a Java read may get an error.

**Rule.** The server refuses such a read with a marked error, which the router repeats without its own limits. After 50 s the server lists the block
without locations. That is below the 60 s at which a default client pings. A generated configuration survives pings, and gets 10 minutes. The stream's
repeated opens wait too (`UnreportedBlockWaits`, which generalizes [1197](1197-open-without-the-first-block.md)).

| Total wait, computed from the retry policies | Before | Now |
| --- | --- | --- |
| No HA, no block readable | 5 s | 218 s |
| HA defaults, no block readable | 165 s | 218 s |
| HA defaults, a later block, sequential read | 330 s | 268 s |
| Generated, no block readable | 105 minutes | 130 minutes |
| Generated, a later block, sequential read | 210 minutes | 23 minutes |

The third and fifth rows wait less than before. A stream renews a placeholder only twice, and one call cannot wait longer without using up its pings.

**Rejected.**

- Holding the call in the server. A connection has 64 unanswered calls, so 64 waiting threads would block their JVM's other reads and its lease renewals.
- Refusing until the retry count nears the client's limit. The limit is not sent, and can be 0.
- Dropping placeholders, so that every stream waits in its opens. Each second open of a partly reported file would wait for 50 s.

**Errors that remain, and why no server can remove them.**

- *No router answers.* The client throws `ConnectException`, and no server code runs.
- *The router reaches no active server.* An HA client needs `StandbyException`, to reach a router that does. A client without HA skips the file after it. Their calls
  are equal, so one of them loses. A made-up reply fails the stream's next comparison, with an `IOException` that Spark skips too. `AccessControlException` would end an HA
  client's read after 30 s instead of minutes. An endless padded response would trap it at a cut-off router. Neither was built.
- *The length of an open block is unknown.* Hadoop throws a plain `IOException`, whose text HBase matches in order to retry. A made-up length is a wrong answer.

HDFS has all three.

**Not tested.** The full 130 minutes on real processes, and the pings of a client whose `dfs.client.retry.max.attempts` is below 1,200. That client ends with the
router's answer to a ping, which is retryable.
