# A truncate whose orders were lost blamed full nodes

**Found by.** An independent tester (a model), `truncate-fails-on-lost-order`.

**Cause.** A prefix copy reported only the nodes that succeeded. With too few of them and no silent holder, the error was final.

**Fix.** The error is retryable if any order had an unknown outcome or did not reach its node. A truncate whose last block got a new stamp while it waited says that the file has changed.

**Test.** `LostPrefixCopyTest.makesTheClientRetryWhileAResponsiveHolderRefusesOrderConnections` failed without the fix. The reproduction passes.

**Cost.** While too many holders send heartbeats but refuse orders, a Java client retries for ten minutes, and each attempt makes the other holders copy the prefix.
