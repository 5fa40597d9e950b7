# A truncate whose orders were lost blamed full nodes

**Found by.** An independent tester (a model), `truncate-fails-on-lost-order`.

**Cause.** A prefix copy reported only the nodes that succeeded. With too few of them and no silent holder, the error was final.

**Fix.** The error is retryable if the orders with an unknown outcome could have completed the copy. A truncate whose last block got a new stamp while it waited says that the file has changed.

**Regressions.** Refused orders counted too at first. Independent testers (models) then got endless retries beside full, dead or unreachable holders, each with another copy on the healthy one
(`truncate-on-full-nodes-retries-without-end`, `truncate-retries-fill-the-trash`, `truncate-retries-beside-unreachable-nodes`). `LostPrefixCopyTest` has a case for each.

**Test.** `PrefixCopierTest` covers the outcomes. The original reproduction and the last of those three pass.

**Still open.** Holders that send heartbeats but refuse orders give the error about free space. `LostPrefixCopyTest.makesTheClientRetryWhileAResponsiveHolderRefusesOrderConnections`, the first fix's test, is now expected to fail.
