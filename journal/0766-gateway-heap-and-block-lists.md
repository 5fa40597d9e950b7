# Downloads of a very large file exhausted the gateway's heap

**Found by** an independent tester (a model).

**Symptom.** About 100 downloads of a file of 9,985 blocks ended the gateway.

**Cause.** Each stream keeps all locations, and Hadoop decodes a separate node object for every replica.

**Fix.** `BlockLists` shares the node objects of a reply, and decodes at most eight replies at once. A shorter prefetch was rejected, because only the whole list keeps a response within one file.

**Test.** `BlockListsTest` checks the sharing, and fails without it. The original reproduction passes.

**Cost.** One more location call for each download. The heap limit is 4 GB instead of 2, because 250 uploads can now run beside 250 downloads.
