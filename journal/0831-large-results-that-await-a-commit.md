# Large results that await a commit

**Found by** an independent tester (a model). 6,400 `listXAttrs` calls during a slow journal sync exhausted the heap (`namespace/xattr-replies-exhaust-heap`).

**Cause.** A result of the apply thread was encoded, and so counted against its user, only after the commit.

**Fix.** Attributes, listings, locations and lists of open files are encoded on the caller's network thread as soon as they are computed.
At most 64 of them are between the two threads; further such queries go back to their network thread. Errors, and replies that
pass through `AmendedReply`, are still encoded after the commit.

**Test.** `CallDispatcherTest`.

**Rerun.** The server kept running, answered 6,400 of 6,400 calls, and held no election.

**Cost.** One more task on a network thread for each such result.
