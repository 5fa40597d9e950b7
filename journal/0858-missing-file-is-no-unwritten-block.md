# A missing replica file passed for an unwritten block

## Problem

An independent tester (a model) suspected that recovery could drop flushed bytes on the answer of a running member whose file had
disappeared. Its script did not show that on processes, but a simulator test did. 0642 had caused it.

## Cause

After 10 minutes such a member denies the block, and it still claimed to have served continuously.

## Fix

A process that has found any replica file missing no longer makes that claim.

## Checks

`RecoveryEvidenceTest.waitsForADeadMemberWhenTheReplicaFilesOfTheOthersHaveDisappeared` failed before the change.

## Cost

Until it restarts, such a node's denial does not spare a recovery the wait for a dead member.
