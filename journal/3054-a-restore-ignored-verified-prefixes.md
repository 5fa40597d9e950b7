# A restore gave up intact bytes before later damage

**Found by:** An independent tester (a model). At replication 1, damage in bytes from after the backup left one file unreadable, and emptied another that had been open.

**Cause.** The salvage of a sealed block required its exact stamp, although a later one is current too. The sealing of an open block asked no node with a corrupt replica.

**Fix.** The salvage takes any replica that would be current if it were intact. If the intact replicas of an open block prove no end, the verified prefixes of corrupt ones are
candidates too, so `declare-lost --blocks` keeps the longest. A second tester (a model) repeated the loss with a deleted file, so a block without an intact replica
also takes corrupt entries from the trash.

**What stays.** Salvage waits for the end of safe mode, so the closed file can need `declare-lost --blocks` first.

**Tests:** `RestoreClosedFilesTest.salvagesAReplicaThatIsDamagedInALaterAppend`, its twin for the trash, and `RestoreOpenFilesTest.keepsTheVerifiedPrefixOfAReplicaThatIsDamagedAfterTheBackupsBytes`.
