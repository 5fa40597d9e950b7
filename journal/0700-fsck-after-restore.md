# `fsck` counts the extended replicas of a restored open block

## Problem

An independent tester (a model) found it (`operator/fsck-calls-readable-blocks-lost`). After a restore, `fsck` listed a readable file as
lost.

## Cause

`PipelineAssessment` took a replica with a later stamp for lost, although reads and recovery use it.

## Fix

Such a replica of a member serves the block, unless it is corrupt.

## Checks

`FsckTest.countsTheMembersOfAnOpenBlockThatADiscardedHistoryExtended` failed before the change. The original reproduction no longer shows
the bug.

## Cost

None.
