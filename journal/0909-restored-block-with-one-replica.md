# After a restore, a block kept one replica for ever

**Found by:** An independent tester (a model), with `restore-leaves-block-with-one-replica`.

**Cause:** Repair must not overwrite the newer replicas on the other nodes, and `restore-appended` skipped every readable block.

**Fix:** It copies such a block to a new id on its current holders, so repair can use every node. The newer replicas stay. They
still keep their space: the cluster is the same whether or not a newer backup exists that needs them, so no automatic deletion is
safe, and a command for it was not added.

**Test:** `RestoreAppendedTest.restoresReplicationOfABlockWhoseOtherNodesHaveNewerReplicas`, which replaces a test that asserted
the skip.

**Rerun:** The script passes.

**Cost:** One local copy on each holder. It waits for complete reports (0916).
