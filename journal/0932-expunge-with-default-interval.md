# `-expunge` with Hadoop's defaults deleted every checkpoint

**Found by.** The project's own records ([0734](0734-expunge-ignores-retention.md)).

**Symptom.** A client without `fs.trash.interval` deleted checkpoints that were seconds old.

**Cause.** `TrashPolicyDefault.deleteCheckpoint` deletes every name that parses as a time before now. Its `delete` equals that of `-immediate`.

**Fix.** The name decides, so from feature version 3 the server appends 19 nines to the timestamp. `SimpleDateFormat` reads them as part
of the seconds, which saturate at 68 years. `-immediate` still deletes such a name, whereas it would skip one that does not parse. When
`-expunge` renames `Current`, the server renames the result again before it replies. A shorter suffix would protect for only 115 days, or overflow into the past.

**Test.** `SharedClusterIT.expungeKeepsACheckpointWithHadoopsDefaultInterval` and `TrashEmptierTest.namesACheckpointSoThatAPlainExpungeKeepsIt`. The former
used a directory that `mkdirs` had named after a day in 2025. It now makes its checkpoints with Hadoop's `Trash`, and also checks `-immediate`.

**Cost.** Longer names. A client's own shorter `fs.trash.interval` no longer has an effect.

**Not covered.** Checkpoints from before finalization keep their names until they expire. So does a client's, if a failover separates the two records.
