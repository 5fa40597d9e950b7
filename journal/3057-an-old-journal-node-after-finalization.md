# A journal node of the previous release voted after finalization

**Found by:** An independent tester (a model), as a lead: such a node started in a finalized cluster, while servers, storage nodes and routers are refused.

**Cause.** Nothing compared a journal node's version after `finalize`. From version 5 that matters, because the node does not report the table of current directories, and
so can complete a majority with a superseded one.

**Fix.** Whoever knows that table counts a node with an older wire version as unreachable.

**Test:** `SupersededDirectoryTest.nodeOfThePreviousReleaseDoesNotVote` failed before. It lowers only the simulated node's wire version.
