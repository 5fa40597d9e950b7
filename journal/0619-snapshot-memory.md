# An open snapshot exhausted the heap

**Found by:** An independent tester (a model), with `hung-checkpoint-exhausts-heap` and
`deep-renames-during-checkpoint-kill-servers`.

**Cause:** The undo log grew with every write, also to a word that it had preserved.

**Fix:** It keeps each word once, and the snapshot is abandoned when one table's log reaches about an eighth of the heap. A hung
directory is an impairment after 10 s.

**Test:** `TableSnapshotTest`.

**Rerun:** Both scripts pass. The first samples `/ready` once, soon after the hang, and got 200; the impairment was seen only in
the simulator.

**Cost:** A hash lookup for each written word during a checkpoint, which was not measured. An abandoned checkpoint is written
again in full.
