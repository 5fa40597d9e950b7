# A damaged last record and a server's old disk lost a change

**Found by:** An independent tester (a model), with `damaged-tail-and-old-server-disk-lose-change`.

**Cause:** The damage passed for a torn write, and the old watermark then verified the node.

**Fix:** In an election, watermarks do not verify a node that has removed nonzero bytes since its last admission. From version 3
it stores that fact first. If the record turns wholly to zeros, the reachable disks equal those of a run without it, so no rule
can detect that.

**Test:** `DiskErrorTest.oldWatermarkDoesNotVerifyNodeWhoseLastRecordIsDamaged`, and an expected failure for the zeros.

**Rerun:** The script passes.

**Cost:** After a torn write, an election without another journal node needs `trust-journal`.
