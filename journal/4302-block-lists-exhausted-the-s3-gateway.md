# Downloads of an object with many blocks ended the S3 gateway

**Found by** an independent tester (a model). 300 downloads of a 10 MB object with 10,000 blocks exhausted the heap.

**Cause.** A download's window was bounded by bytes alone, and each decoded block takes 2 KB.

**Fix.** The server lists at most 128 blocks for one call. The gateway already continued from the last listed block.

**Cost.** One call for every 128 blocks instead of every GiB, which matters only below 8 MiB a block.

**Tests.** `ObjectCallsTest.listsABoundedNumberOfBlocksForADownload`, and `S3GatewayIT.servesAnObjectWithMoreBlocksThanOneListHolds` for the bytes.
