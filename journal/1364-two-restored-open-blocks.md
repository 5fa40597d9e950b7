# After a restore, `fsck` hid an open block, and a recovered one was never repaired

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `fsck` and `wait-healthy` passed although an open block had only stale replicas. | A member's stale replica counted as one whose report of a new stamp is on its way. | Not for a block whose stamp is from before a restore. |
| A block that was open at the backup stayed under-replicated if the free nodes had its later replicas. | Its recovery issued a stamp above theirs, and `restore-appended` looked only for later stamps. | It gives a new id to every under-replicated closed block with an unknown replica. |

**Test.** In `RestoreAppendedTest`, `fsckListsARestoredOpenBlockWhoseOnlyReplicaIsStale` and `restoresReplicationOfABlockThatWasRecoveredAfterTheRestore`
failed without the fixes. Both of the tester's scripts pass.

**Cost.** `restore-appended` must be run again after such a recovery.
