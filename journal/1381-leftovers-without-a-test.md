# Open cases that had no test or no known issue

**Found by.** A developer (a model), who compared the entries from 0600 on with the README and the expected failures. No fix was attempted.
Each case now has a row in the known issues, and a test that is expected to fail.

| Entry | Case | Test |
| --- | --- | --- |
| 0600 | A foreign journal directory before finalization | `ForeignDirectoryTest.majorityKeepsItsLogBesideAForeignDirectoryBeforeFinalization` |
| 0730 | Two Go clients with one id, after a reconnect | `RetriedCallsTest.runsTheFirstCallAfterAReconnectIfTwoClientsHaveTheSameId` |
| 0781 | Go and Rust on storage nodes of an earlier release | `OpenBlockLocatorTest.givesGoAndRustNoShortLengthIfTheMembersLackTheQuery` |
| 0810 | Copies after a rack's short absence (K20) | `ReturningRackTest.copiesNothingAfterARacksShortAbsence` |
| 0915 | A journal node's copy after many restarts in one outage | `DuplicateIdentityTest.originalFormsNoMajorityAfterManyRestartsWithinOneOutage` |
| 0930 | Hedged copies more than 64 call ids apart | `RetriedCallsTest.runsOneOfTheHedgedCopiesWithDistantCallIds` |
| 0932 | `-expunge` of a checkpoint from before finalization | `TrashEmptierTest.protectsACheckpointFromBeforeFinalizationFromAPlainExpunge` |
| 0938 | A URI that spells the host differently | `RouterFaultIT.callToAnotherNameOfTheHostOutlastsTheGeneratedTimeout` |
| 0940 | A truncate after a status with an empty last block | `ReaderTrackerTest.refusesATruncatedFileWhoseLastBlockWasEmptyAtItsStatus` |
| 0941 | An empty replacement under a short prefetch size | `OverwriteUnderStreamIT.streamWithShortPrefetchDoesNotTakeAnEmptyReplacementForItsEnd` |
| 0961 | An open HBase log with a silent member | `OpenBlockLocatorTest.readsTheBlockOfAFanOutWriterWhileOneMemberIsSilent` |
| 1034 | A cached group whose membership an outage hides | `VerifyingGroupSourceTest.keepsAHiddenMembershipWhileTheNameServiceHasCachedItsGroup` |
| 1066 | A failover after the return of a lost, draining node | `ServiceStateTest.nodeThatWasLostWhileDrainingDrainsAgainIfAFailoverFollowsItsReturn` |
| 1166 | Late repair on saturated processors | `SmallBlockRepairTest.meetsTheDeadlineOfTheStatusOnSaturatedProcessors` |

The last one delays each simulated task by up to 300 ms, so it shows the symptom and not the scheduler. The untraced copy of
[1165](1165-returning-racks-and-an-untraced-copy.md) still has no test, because its history is unknown.
