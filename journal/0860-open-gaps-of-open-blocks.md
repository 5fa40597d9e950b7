# What remains open around open blocks

Each has a test that is expected to fail. No fix was implemented for any of them.

| Gap | Test | Why it stays |
| --- | --- | --- |
| Two equally old disks shorten a read after every member has restarted (0668). | `OpenBlockLocatorTest.givesNoShortLengthFromTwoEquallyOldDisks` | The disks look exactly as after a power loss with an unacknowledged tail on one member. Refusing both would fail reads after ordinary power losses. |
| After a failover, the recovery of an unwritten block waits for a dead member (0642). | `RecoveryEvidenceTest.dropsAnUnwrittenBlockWithoutWaitingForADeadMemberAfterAFailover` | A standby's stamps can lag, so it cannot prove that a process is older than a block. |
| A storage node that restarts after a clock correction refuses earlier tokens (0679). | `ReportTest.keepsTheTimeOfACorrectedServerClockAcrossARestart` | The offsets are relative to the process's monotonic clock, and are not stored. |
| An open fails if every member always exceeds `client.data-timeout` (K28, 0675). | `ClientConfigurationTest.readerGetsTheLengthOfAnOpenBlockFromASlowMember` | Hadoop's client always asks a member, with the timeout of its reads. |
| An appended block that `declare-lost --blocks` has closed needs `restore-appended` when its replicas return. An independent tester (a model) found this; 0633 caused it. | `RecoveryEvidenceTest.servesAnAppendedBlockThatWasDeclaredLostOnceItsMembersReturn` | Undoing that would leave such a file open for good when its nodes do not return. |
