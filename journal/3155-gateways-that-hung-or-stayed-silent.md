# Bugs: gateways that hung or stayed silent

An independent tester (a model) found each of these.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `samtools merge` of 260 inputs deadlocked, and blocked every other read for 100 s. | A download kept one of 250 permits while its client did not read. | Before its first write, it exchanges the permit for a share of `DownloadBudget`. | `S3GatewayIT.servesReadsBesideMoreIdleDownloadsThanPermits`, `DownloadBudgetTest` |
| No 503 came while the routers were down too. | Only a router's refusal was compared with the deadline. | Every failed attempt is. | `RequestRetriesTest.endsTheRetriesOfNetworkFailuresAtTheTimeout` |
| pyarrow could never move 2 GiB, or delete a large directory on a slow disk. | The gateway sent nothing until the end, and pyarrow waits 3 s. | `ResponsePadding` sends status 200 and whitespace after a second. | `ResponsePaddingTest` |
| The manual's pyarrow example failed during a restart. | The same 3 s. No byte can be sent before the status of an upload or a read is known. | The example sets `request_timeout`. | None |

Jetty's `QoSHandler` frees a permit only when its request ends, so `PermitQueue` replaces it. A download beyond the budget is refused, because a queue would bring the deadlock back.

Amazon S3 puts a late error into the body of its 200. We first aborted the response instead, for fear of clients that do not read such a body. An independent tester (a model) showed that the AWS CLI then exits with 0.
So a copy now ends with its error (`ResponsePaddingTest.endsACopyWithItsError`), and only a batch of deletes is aborted.

**Cost.** An open download keeps a thread and about 400 KB. A padded response closes its connection.
