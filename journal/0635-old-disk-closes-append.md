# Recovery trusted an old disk after a Go append

## Problem

An independent tester (a model) found that recovery dropped 100,000 flushed bytes on the answer of one member with an old disk
(`go/old-disk-closes-go-append`).

## Cause

Go and Rust append without a new stamp, so a finalized replica from before the append looked complete. The same held for a holder
outside the pipeline.

## Fix

Unless the writer is Java, a replica with the stamp and length from before the append is complete only on a member that has served
continuously (0642), or if two members have it. Holders outside the pipeline are no evidence.

## Checks

`RecoveryEvidenceTest.distrustsAnOldDiskFromBeforeAnAppendWithoutANewStamp` fails without the rule. The reproduction passes.

## Cost

With one restarted member left, the recovery of an unused append waits, as others do.
