# Sealing a block that was open at the backup

## Problem

The backup does not know how many bytes of an open block were synced. Ordinary recovery finds out, but gives the replicas a new stamp. That is a write
by a later incarnation, and made them useless to every other backup ([1334](1334-recovery-adopted-a-skipped-incarnation.md)).

## Options

| Option | Verdict |
| --- | --- |
| Close at the recorded length | Loses synced bytes: Go and Rust record none, and Java only the first flush. |
| Seal under the committed stamp, at the longest replica's length | Wrong, although it was the plan. One member has an unacknowledged tail of 900 bytes. The discarded history recovered the block at 700 without it, and appended other bytes under a later stamp. Both replicas then have "at least the stamp and length". |
| Take the longest replica's stamp and length | The same fault, if the appended replica's node was lost and returns. And the tail wins over replicas that repair then cannot replace. |
| Take the highest stamp and its longest replica, and accept exactly that stamp from then on (chosen) | One stamp has one writer. It costs a bit in the block's row. |

A replica that lacks the recorded length ranks last, because repair copies of a block that was later truncated are short.

The server decides once every volume that is not lost has listed its trash. It could decide earlier from a finalized replica, but that may be such a short copy.
Holders stop the writer, sync and verify; none changes a stamp or finalizes, so a later restore finds the same evidence.

The decision is safe if the replica has a later stamp, or is finalized and longer than before the append, or two members have a replica, or no
replica can be unseen: no volume is lost, and none is corrupt. Otherwise the file waits for `declare-lost --blocks`.

## Costs

- The file can end with bytes that were written to that block after the backup. Nothing records where the backup fell.
- If only one replica has the longest length, the block has one current replica until repair has copied it. Recovery copies before it commits; this does not.
- In a cluster with any lost volume, an open block that no node has needs `declare-lost --blocks`, even if it was never written.
- `declare-lost --blocks` uses no prefix of a corrupt replica here.

## Checks

`SealRuleTest`, and `RestoreOpenFilesTest.acceptsNoLaterStampWithOtherBytesThanTheSealedOnes` for the second row.
