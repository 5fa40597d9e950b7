# One replica's failed rewrite took its volume out of service

## Problem

An independent tester (a model) suspected it for a full copy-on-write file system. A test confirmed it with a bad sector.

## Cause

The rewrite of 0662 was outside the scan's handling of errors in one file.

## Fix

The replica becomes corrupt, and is reinstated once the rewrite succeeds.

## Checks

`ReplicaReinstaterTest.servesVolumeWhileTheTailOfAnOpenReplicaCannotBeSaved` failed before the change. No copy-on-write file system was
tried; if it refuses the rename too, the scan still fails.

## Cost

None.
