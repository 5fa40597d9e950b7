# A truncate was retried without end on full nodes

**Found by** an independent tester (a model). It is a regression of [1347](1347-truncate-with-lost-orders.md).

**Cause.** With two holders full and the third down, that node's lost order made the error retryable, although no retry could reach two copies.

**Fix.** The error is retryable only if the copies and the lost orders together reach the minimum replica count.

**Test.** `LostPrefixCopyTest.failsWithoutARetryIfTwoHoldersAreFullAndTheThirdIsDown` failed without the fix.

**Cost.** None.
