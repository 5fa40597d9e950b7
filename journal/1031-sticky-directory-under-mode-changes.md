# Mode changes kept a sticky directory from being deleted

**Found by** an independent tester (a model), as a lead from the code.

**Cause.** Each `chmod` or `chown` of a sticky directory queued another scan of its children, so a recursive delete failed after eight passes, in every attempt.

**Fix.** The directory's owner needs no such scan. For other users, `SubtreeCheck` remembers a large directory that it has scanned, until it
sees a child of another owner in it, or a directory enters the subtree.

**Test.** `SubtreeChecksTest.deletesAStickyDirectoryDuringRepeatedModeChanges`. `seesAnOwnerThatChangedWhileTheStickyBitWasClear` guards against a missed change.

**Cost.** None.
