# Recovery took a replica with an unreadable header for a short one

## Problem

An independent tester (a model) found that 300,000 synced bytes closed at 1,000.

## Cause

The scan reported the corrupt replica with the length in its open file's name. That is a lower bound, and recovery used it as an
upper one.

## Fix

Such a replica has length 0, which recovery takes for unknown.

## Checks

`RecoveryEvidenceTest.staysOpenWhileTheHeaderOfTheLongestReplicaIsUnreadable` failed before the change. The reproduction passes
with the Java and the Go writer.

## Cost

If the damage lasts and only one restarted holder is left, the file stays open until `declare-lost --blocks`.
