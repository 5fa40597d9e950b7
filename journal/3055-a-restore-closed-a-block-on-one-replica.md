# A restore closed an open block on one replica

**Found by:** An independent tester (a model). One member had an unacknowledged packet. The restore closed the block at that length, which made the other two replicas stale,
and that node's loss then lost 5,000 synced bytes. [1531](1531-sealing-a-block-that-was-open-at-the-backup.md) had accepted this as a cost.

| Option | Verdict |
| --- | --- |
| Close at the longest length that the minimum count of nodes have | Loses synced bytes if those nodes have old disks, which the longest length tolerates. |
| Copy first, as lease recovery does (chosen) | The copy has the same stamp, so every other backup still finds its bytes. |

**Fix.** If the close would make other replicas stale and leave fewer than the minimum count, their nodes first copy the chosen one. No copy runs in safe mode, so the file stays
open until that ends. A failed copy is shown as a blocker, and is repeated.

**Cost.** Such a file closes after safe mode instead of within it.

**Test:** `RestoreOpenFilesTest.closesNoBlockAtALengthThatOnlyOneNodeHas` failed before.
