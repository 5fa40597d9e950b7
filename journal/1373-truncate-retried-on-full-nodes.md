# A truncate was retried without end on full nodes

**Found by** an independent tester (a model). It is a regression of [1347](1347-truncate-with-lost-orders.md).

**Cause.** With two holders full and the third down, that node's lost order made the error retryable, although no retry could reach two copies.
With one full, one down and one healthy, each retry copied again: 687 MB of trash in a minute for a file of 1 MB. Our first fix, a count of possible copies, missed that.

**Fix.** The error is retryable only if every order either succeeded or was lost.

**Test.** `LostPrefixCopyTest.failsWithoutARetryIfTwoHoldersAreFullAndTheThirdIsDown` and `failsWithoutARetryIfOneHolderIsFullAndAnotherIsDown` failed without the fix.

**Cost.** Beside a full holder, a lost order fails the truncate. The cost of 1347 remains: holders that keep refusing orders cause repeated copies on the others.
