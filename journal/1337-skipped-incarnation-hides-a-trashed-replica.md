# A replica of a skipped incarnation hides the right one in the trash (open)

**Found by:** An independent tester (a model), with `skipped-incarnation-hides-trashed-replica`.

**How it shows:** An older backup is restored and appended to, and then a newer one. `restore-trash` restores nothing. `restore-appended` fails and warns, and its `--block` then accepts the other append's bytes.

**Cause:** `OrderExecutor.canRestore` replaces only a replica with a lower stamp or length.

**Outline of a fix:** The order for missing blocks could name the skipped incarnations, and a node replace such a replica by one with the committed stamp and length.

**Why it is open:** It was not attempted. It would move replicas to the trash that a backup of the other history needs, and no independent test was possible any more.

**Test:** `RestoreTrashTest.namedBlockReplacesAReplicaOfASkippedIncarnation` is expected to fail.
