# Subtree checks under changes

**Found by** an independent tester (a model). A summary never answered while its directory got 30 `chmod` calls a second (`namespace/subtree-check-never-finishes`).

**Cause.** Every change of a directory queued another scan of everything below it.

**Fix.** A change of owner, mode or ACL rechecks only that inode, and for a delete the children of a sticky directory. A directory that is
renamed inside the subtree is scanned once more, however often it moves. What enters from outside needs a scan each time, so a check
fails with a retryable error after eight passes. Stored changes are bounded.

**Test.** The other four tests of `SubtreeChecksTest`, of which one guards against a missed change.

**Rerun.** 0.13 s alone, and 0.3 s beside the `chmod` calls.

**Cost.** That retryable error.
