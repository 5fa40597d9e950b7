# A late node emptied the trash long after a restore

**Found by:** An independent tester (a model). After any past restore, a restart with one late node took about 20 replicas from the trash, and the node's report caused as many deletes.

**Cause.** One unreported block started a survey of every trash, which counted only reported holders.

**Fix.** Once the restore has finished, the trash supplies only a block without any replica, and only when no node is awaited. A node that missed the restore is still surveyed
at once by the server that ran it.

**Cost.** After a failover, a replica in such a node's trash stays there until every other node has reported or is lost.

**Test:** `RestoreClosedFilesTest.takesNothingFromTheTrashForALateNodeAfterTheRestoreHasFinished` failed before.
