# `fsck` called a new block lost, and a snapshot's lost block healthy

**Found by:** two independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Beside a writer that synced new files, 12 of 16 calls listed an open block as lost. | A node holds the report of a new replica for 200 ms, and the first `hsync` records a length sooner. A length without a report counted as a loss. | It counts only if one of the member's volumes has changed its report state since the block's stamp was issued. Otherwise the stream has, or will have, the replica. |
| After `declare-lost --blocks`, `fsck` of a snapshot with unreadable files printed "Lost 0". | The walk skipped a block that no longer exists, and never compared lengths. | A snapshot's block that is gone, or shorter than the snapshot has it, is lost. |

A probe before the scan cannot fix the first, because the length can be recorded between the two.

**Left:** `fsck` without a path scans the block table, and so does not list the second kind.

**Cost:** None measured. **Tests:** `FreshEvidenceTest`.
