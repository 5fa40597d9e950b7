# One task's open uploads blocked every user's changes

**Found by** an independent tester (a model). A task with 251 open `webhdfs://` files waited for itself until its timeout, and meanwhile no user's change started.

**Cause.** An upload kept one of the 250 permits while its body was awaited, and the queue had neither shares nor a timeout.

**Fix.** After its authentication a change exchanges the permit for one of 512 slots (`ChangeBudget`). A user gets at most three times as many as remain free. Others wait for 30 s, and then get a retryable error that names the limit.
Releasing the permit whenever the client is awaited was not built: on a slow cluster any number of uploads would fill their 6 MB windows.

**Cost.** The gateways' largest heap is 8 GB instead of 4, and a waiting change holds a thread. One user's open uploads no longer make `/ready` fail.

**Two bugs in this fix,** found by another independent tester (a model). The timeout also ran during an outage, and refused 116 of 500 uploads. It now starts again whenever a change of that user ends, or any waits for the cluster.
And `/ready` stayed 200 with every slot taken.

**Tests.** `ChangeBudgetTest`. `HttpGatewayIT.openUploadsBlockNoReadAndNoOtherUser` replaces `waitingChangesBlockNoRead`, which expected that stall.
