# Review of the tests that changed with ancestry and lost watermarks

**By:** An independent tester (a model).

| Test | Finding |
| --- | --- |
| `holdsSafeModeIfAServerFailsAfterItsFirstCommit` | It was moved from version 3 to 4, which hid a regression: at version 3 it failed. The ends of epochs (1302) are back, in `Version3Rollback`, and it runs at both versions. A position with an epoch id adds nothing to their table. |
| `meetsTheDeadlineOfTheStatusWithASmallFourthRack` | The original was wrong: on the previous release it fails for 4 of 20 seeds, because a rack move's fourth replica exists at the deadline. Its replacement allowed any block a fourth replica, and so a duplicate repair. It now requires exactly one repair copy for each block, and a rack move and three racks for each fourth replica. |
| `nodeThatIsListedTwiceCountsOnceAndStartsNoElection` | It gained a wait before its fault. Without it, the server crashes before its first watermark is complete, and then cannot reach the node that its list omits. Refusing that election is the new rule. The assertions are unchanged. |
| `standbyThatReloadsPastAnOverrideDeletesItsRollbackMarker` | Its added second covers the safe mode that now follows an override. The assertions are unchanged. |

On real processes, a server of this release with an empty directory, beside journal nodes of the previous release of which one is down, was not elected, even after
`trust-journal`. Those nodes do not report a waiver. The upgrade guide's order avoids that mix, and now says so.
