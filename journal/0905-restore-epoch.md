# A restore accepted an epoch that no segment name can hold

**Found by:** A developer (a model), while testing a lead about wrong clocks.

**Cause:** `--epoch` in nanoseconds has 19 digits, and a node lists only segments whose names have 18.

**Fix:** The restore refuses an epoch above 10^17. A clock that is behind did no harm in the simulator: at feature version 3,
servers that kept their directories follow a second restore with a lower epoch. A stale process id from a paused server, the lead
on 0615, did none either.

**Test:** `ForeignDirectoryTest.refusesRestoreEpochInNanoseconds`.
`secondRestoreWithEarlierClockElectsServersThatKeptTheirDirectories` and
`DuplicateIdentityTest.restartedNodeVotesAfterStaleProcessIdFromPausedServer` needed no fix.

**Cost:** None.
