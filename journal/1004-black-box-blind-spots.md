# The black-box checker's blind spots

From the project's own records (K39). The six tests that were expected to fail pass unchanged.

| Gap | Rule now |
| --- | --- |
| A second copy within 20 s | For a copy that finishes, every replica from an earlier order counts, unless one of the two targets may have been lost. |
| Copies of open blocks | Some node must have finalized the generation, and no append may have held the block throughout the order's possible delay. |
| Reads across a truncate | The exemption is gone. It dated from when a truncate kept the block's id. |
| Start-up safe mode | After a restart of both servers, no change may succeed before the nodes of 99.9% of the blocks can have reported. |
| Failed calls | No fault of a storage node excuses a Java call that involves none. Two cases of `LinearizabilityCheckerTest` relied on that, and now use a client without retries. |
| False alarm for a removed volume | A `REPLACE` fault destroys the node's replicas without a restart too. |

Two recorded rounds on two cores gave the same violations with the old and the new checker. The new one checked 269 and 62 changes in
start-up safe mode.

K18's run left no logs ([0703](0703-syncing-copies.md)), so we could not match it to a cause. [1001](1001-raised-targets.md) is a fourth
candidate: that workload raises targets, and kills servers beside unreported nodes.
