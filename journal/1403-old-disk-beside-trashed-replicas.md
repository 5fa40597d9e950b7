# After a second restore, recovery closed a deleted file at the length on an old disk

**Found by.** An independent tester (a model), `second-restore-after-delete-closes-at-old-disk`, as a case that [1336](1336-second-restore-closed-at-an-old-disk.md) had missed.

**Cause.** Two members had their replicas in the trash, under a stamp that `restore-trash` skips. Their "not found" counted as the second answer that reveals an old disk.

**Fix.** After a restore, one member's replica that is not known to be complete is not enough beside a member without any. The status advises `restore-trash --block`.

**Test.** `RestoreTrashTest.recoveryTrustsNoSingleRestartedMemberWhileAnotherHasItsReplicaInTheTrash` failed without the fix. The reproduction keeps all bytes once it follows that advice; as written it accepts the loss with `declare-lost --blocks` alone.
No independent tester has tried to break the fix.

**Cost.** Such a file stays open until `restore-trash --block` or `declare-lost --blocks`, also if its replica was whole.

## Two more finds of that tester, which stay open

- An abandoned truncate cuts a replacement if the router repeats it, after a failover or while too few holders respond (`refused-abandoned-truncate-cuts-replacement`).
  The caller's connection is still open, so neither the router nor the server can see that it has given up. No test shows this case.
- One dead holder and a reset connection to another give a truncate the final error about free space (`truncate-fails-on-reset-beside-dead-holder`). No test shows this case.
