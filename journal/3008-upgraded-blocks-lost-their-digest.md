# A truncate discarded the digest of every block from before the upgrade

**Found by** an independent tester (a model), in the first version of [holder digests](3000-holder-digests.md).

**Symptom.** After a truncate, the repair of a block that version 4 had written waited for a node that never held it.

**Cause.** No row says whether version 4 appended to a block under its stamp, so each such block was flagged as if it had. The simulator's check excused these blocks for the whole run.

**Fix.** They get no flag. A block has no digest only while a shorter replica with its stamp is known and has not been deleted. The check excuses a block only until its first digest.

That first kept the record of a shorter replica after a recovery had given the block a new stamp, so the block never got a digest again. Seed 51 of `SimulationTest` showed it. A new stamp now drops the record.

**Test.** Two cases of `UnfinalizedRepairTest`: one for the wait, and one for the copy that the flag had prevented.
