# An append on three corrupt members was not verified

## Problem

From the project's own records (0663): it made an intact holder outside the pipeline stale.

## Cause

A member skipped the verification in a pipeline above the minimum size, although it cannot know the replication.

## Fix

Every append verifies the replica.

## Checks

The new case of `PipelineRecoveryTest.refusesNewStampForCorruptReplica` failed before the change.

## Cost

Each member reads the last block at the start of every append. Not measured.
