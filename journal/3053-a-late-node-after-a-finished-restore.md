# A late node emptied the trash long after a restore

**Found by:** An independent tester (a model). After any past restore, a restart with one late node took about 20 replicas from the trash, and the node's report caused as many deletes.

**Cause.** One unreported block started a survey of every trash, which counted only reported holders.

**Fix.** Once the restore has finished, the trash supplies only a block without any replica. After `discard-history` it does so only when no node is awaited, unless
the trash's node has missed the restore.

**What went wrong.** The first fix waited for every awaited node, unless the same server had run the restore. Another tester (a model) then lost a file: its holder returned after a failover,
an unrelated node was in maintenance, and the entry expired.

**Cost.** Until `discard-history`, a block whose every holder is late takes one surplus replica from the trash. That is cheaper than losing the last one.

**Tests:** In `RestoreClosedFilesTest`, `takesNothingFromTheTrashForALateNodeAfterTheRestoreHasFinished` failed before the first fix, and `readsTheTrashOfANodeThatMissedTheRestoreBesideAnAwaitedOne` before the second.
