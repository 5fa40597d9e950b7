# The automatic restore replaced acknowledged bytes

## Problem

An independent tester (a model) found that `ReturnedBlockRestorer` (0967) copied the bytes of a failed Go append while the only
current holder was declared lost. The copy had a new block id, so the correct replica was deleted when its node returned.

## Cause

`declare-lost --blocks` closes an appended block under its old stamp, and a later Go append reuses that stamp. The guard of 0967
covers only open replicas, and the failed append's replica was finalized.

## Fix

`ReturnedBlockRestorer` is removed. Only an operator's `admin restore-appended` restores a block. The guard stays.

## Checks

`RecoveryEvidenceTest.servesAnAppendedBlockThatWasDeclaredLostOnceItsMembersReturn` is expected to fail again. The reproduction
passed in one run. Its variant with two appends of one length still fails (0976).

## Cost

An appended block that `declare-lost --blocks` closed needs that command when its longer replicas return.
