# `upgrade finalize` succeeded without finalizing

**Found by.** An independent tester (a model), as a lead.

**Cause.** An active server of feature version 2 takes that version for the newest. The command passed its answer on, and `upgrade status` said "finalized".

**Fix.** Both compare the server's newest version with their own. `finalize` then fails, and both say to upgrade the metadata servers.

**Test.** `UpgradeIT` finalizes before it has upgraded any node. On a cluster of 4a24d60, the command exited with 0 before the fix and exits with 1 now.

**Cost.** An upgrade from version 1 to version 2 needs the command of that release.
