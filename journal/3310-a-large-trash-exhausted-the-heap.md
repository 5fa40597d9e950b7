# Bug: a large trash kept a storage node from starting

Found by an independent tester (a model).

**Symptom.** With 6 million entries, a day of 70 deletes a second, a node exited with `OutOfMemoryError` at every start. On a full volume, each purge listed the whole trash.

**Cause.** The start, the purge and a restore's listing each held and sorted all entries.

| Option | Verdict |
| --- | --- |
| A subdirectory for each period | A new format, which the previous release would not purge after a rollback. The flat directories that exist would still need streaming. |
| Stream, and keep a fixed number of the oldest | The passes grow with the square of the trash |
| Stream, and keep the oldest hundredth | Chosen. A purged entry costs at most 100 names read, and 6 million entries need about 15 MB. |

**Fix.** `Disk.visitNames` streams a directory. A start only sums the lengths. A restore reads the trash in 17 passes at most, each for the next sixteenth.

**Cost.** Those passes, in a restore with more than 10,000 entries on a node.

**Tests.** `LargeTrashTest`, `TrashRestoreTest.listsATrashOfSeveralBatchesWholeAndInOrder`.
