# Holders outside an append outvoted its corrupt members

## Problem

An independent tester (a model) suspected it, and a simulator test confirmed it: at replication 4, recovery closed a Go append without
its synced bytes while both members failed verification.

## Cause

0633 ignores a corrupt replica if two others are usable, and counted holders that the append had left out.

## Fix

Only pipeline members count.

## Checks

`RecoveryEvidenceTest.staysOpenWhileEveryMemberOfAnAppendIsCorruptAndOnlyOtherHoldersAreUsable` failed before the change. It was not
run on processes.

## Cost

Such a file stays open until a replica is reinstated, or until `declare-lost --blocks`.
