# `fsck` without a path omitted a snapshot's lost bytes

**Found by** an independent tester (a model); [3105](3105-fsck-misjudged-open-and-snapshot-blocks.md) left it open. After `declare-lost --blocks` had dropped or shortened an open block, `fsck` printed "Lost 0", although a snapshot's file was unreadable.

**Cause.** It scanned only the block table, which no longer has those bytes.

**Fix.** It first visits each saved inode that has retained blocks, and compares its blocks with the table. Walking every snapshot instead would take a year of hourly ones through the whole tree 8,760 times.

**Cost.** One step for each saved inode, in slices. It was not timed.

**Test.** `FreshEvidenceTest.fsckOfAllBlocksListsASnapshotsDroppedBlock`, which was an expected failure.
