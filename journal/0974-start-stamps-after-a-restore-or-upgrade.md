# Start stamps misled recovery after a restore, and stalled it after an upgrade

## Problem

An independent tester (a model) found two regressions of 0960 and 0961. After a restore, recovery dropped a written block as unwritten.
Before finalization, one dead node blocked the recovery of an unused Go append.

## Cause

A running member can have deleted its replica in the discarded history. Before version 3 no stamp marks an append, so no upgraded
process counted as older than it.

## Fix

No process counts as older than a stamp from before a restore. Without an append's stamp, two unchanged members are enough again.

## Checks

`RestoreAppendedTest.recoveryOfABlockFromBeforeARestoreWaitsForItsOnlyHolder` and
`RecoveryEvidenceTest.closesAnUnusedAppendOnTwoRestartedMembersBeforeFinalization` failed before the change.
Both reproductions pass. `closesAnUnusedAppendOnMembersWhoseVolumesReturnedBeforeIt` is expected to fail.

## Cost

Recovery is safe from two disks that predate an append only from version 3 on. There it still waits for a dead member if each of the
others has had a volume outage since its start. Until the rollback is overridden, reads do not know of the restore.
