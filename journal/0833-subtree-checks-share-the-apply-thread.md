# Subtree checks share the apply thread

**Found by** an independent tester (a model). 1,000 content summaries delayed another user's `mkdirs` by 250 ms or more, also after their client had exited
(`namespace/subtree-checks-starve-others`).

**Cause.** Each held call was its own task of the apply thread, and none checked for a closed connection.

**Fix.** `SliceScheduler` runs all slices in one task at a time, through a `FairQueue` by user, and fails a call whose caller has left.
The last 64 such checks are kept without running, so that a retry after a client's timeout still continues its check.

**Test.** `SubtreeChecksTest.sharesSlicesBetweenUsers` and `stopsWhenTheCallerHasLeft`.

**Rerun.** The median was 4 ms idle, 6 ms beside the summaries, and 2 ms after the kill.

**Cost.** None measured. Sliced calls together can take about half of a busy apply thread, however many other users wait.
