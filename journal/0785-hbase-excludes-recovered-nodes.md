# HBase aborts after separate short pauses

Found by an independent tester (a model): on four healthy nodes, a region server aborted because a block "needs 2 storage nodes, but only 1
can take it, with 3 excluded by the client".

**Cause.** HBase's `ExcludeDatanodeManager` keeps up to three nodes for six hours after a failed setup, and `addBlock` honoured every exclusion.

**Fix.** For every client, `LiveStorageCluster.chooseTargets` makes up the minimum replica count from excluded nodes. With that alone,
the reproduction's `wait-healthy` timed out in 3 of 3 runs, presumably on logs with two members. So the generated configuration also sets
HBase's list to length 0. Filling the whole pipeline from excluded nodes was rejected: a client that cannot reach one of three nodes would
be given it again for every block.

**Test.** `SuspicionTest.offersExcludedNodesOnlyToReachTheMinimumReplicaCount`, which failed without the fix, and
`ClientConfigurationTest.hbaseKeepsNoNodeExcludedBetweenLogs`. With both changes the reproduction had no abort after 12 pauses, in 3 of 3 runs.

**Cost.** A node that only one region server cannot reach can cost it a timeout at each log roll. HBase needs a newly generated configuration.
