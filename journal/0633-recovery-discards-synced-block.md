# Recovery took a corrupt replica for an empty one

## Problem

An independent tester (a model) found that recovery closed 300,000 synced bytes at length 0, when one member had a new disk and
the other a transient read error (`datapath/recovery-discards-synced-block`).

## Cause

Once every member had answered in any way, the recorded length was ignored.

## Fix

Unless a replica is known to be complete, the file stays open if the result would be below the recorded length, or if a corrupt
replica may be longer and fewer than two others are usable. The status shows the blocker `unrecoverable_blocks` with the reason.
`declare-lost --blocks` now ends every such case.

The first attempt never counted a corrupt member as an answer. The simulator showed that this blocks a pipeline of two with one
restart and one corruption, although both lengths agree.

## Checks

`RecoveryEvidenceTest.keepsABlockWhoseOnlyReplicaFailsVerificationUntilItIsReinstated` and three other cases fail with the old
rule. The reproduction passes.

The simulator's operator now runs `declare-lost --blocks`, but only after a minute, and only if every blocked recovery names a
corrupt replica of a block that a fault has damaged. The check of the closed length is unchanged.

## Cost

Some recoveries need an operator: a lasting corruption of the longest replica while the only other holder has restarted, and, with
`transfer.sync-on-flush = false`, a power loss that takes recorded bytes from every member.
