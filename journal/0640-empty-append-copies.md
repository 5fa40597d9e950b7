# An empty append copied an unreported replica

## Problem

An independent tester (a model) found a needless copy after a Go append without a write
(`go/empty-go-append-copies-unreported-replica`).

## Cause

Every close was taken as proof that the block had no replica outside its pipeline.

## Fix

`RepairEvidence` notes at the reopening how many replicas it knows nothing of. If stamp and length are unchanged at the close,
those stay out of the witnessed count. A server that loads a checkpoint with the append still open lacks that note, and copies as
before.

## Checks

`RecoveryEvidenceTest.copiesNoUnreportedReplicaAfterAnEmptyAppend` fails without the change.
`replacesOnlyTheReplicaThatWasLostDuringAnEmptyAppend` checks that a loss is still repaired. The reproduction passes.

## Cost

One small heap object for each open append.
