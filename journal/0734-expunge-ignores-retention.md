# `-expunge` deleted new trash

**Found by.** An independent tester (a model), `namespace/expunge-ignores-retention`.

**Symptom.** A plain `hadoop fs -expunge` deleted a checkpoint that was seconds old.

**Cause.** `TrashPolicyDefault.deleteCheckpoint` compares the name with the client's clock and its `fs.trash.interval`, by default
0.

**Fix.** The generated configuration sets that key to 100 years. The retention itself would not do, because the client counts
outages and reads names in its own time zone.

**Test.** `SharedClusterIT.expungeKeepsACheckpointThatHasNotExpired` fails with the value 0.
`expungeKeepsACheckpointWithHadoopsDefaultInterval` is expected to fail.

**Rerun.** Passed.

**Cost.** Clients need a new configuration. The key also turns the shell's trash on for other file systems.

**Still open.** A client without the key. It sends the same `delete` as `-expunge -immediate` and `-rm -skipTrash`, which the
server must obey.
