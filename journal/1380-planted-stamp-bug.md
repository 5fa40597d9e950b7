# The simulator missed "A pipeline update commits a stamp that no replica has"

**Found by.** The project's own records ([1234](1234-planted-recovery-bug.md)).

**Cause.** The simulator checked only for lost bytes. Its members take a new stamp independently, so a failed setup nearly always leaves one
with the stamp, and recovery copies from that one. A loss needs a second fault on that node. For a new block,
[0861](0861-committed-stamp-without-a-replica.md) also recovers the older stamp.

**Change.** `DiskChecker` asserts the rule itself. When a pipeline update commits for a block with a recorded length, the disks of the minimum
count of members must have had that stamp. No fault, workload or other check changed.

**Result.** Seed 6 catches the edit, as do 3 of the first 55. Seeds 0 to 519 pass without it. A full run of `plant-bugs` on 50d845e0 caught all 46 edits,
the rarest at seed 430.
