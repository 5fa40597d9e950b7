# Idle streams and failed volumes

## Problem

An independent tester (a model) found (`datapath/idle-stream-keeps-failed-volume`) that an idle stream kept members whose volumes had
failed, until its synced bytes had no replica.

## Cause

A heartbeat packet was acknowledged without a look at the replica.

## Fix

A heartbeat is an empty write. It fails if the volume is out of service, or the replica is corrupt, fenced or deleted, and the client
replaces the member. A stream that is idle exactly at a block boundary has no pipeline, and is not covered.

## Checks

`PipelineFailureTest.namesMemberWhoseVolumeFailsWhileStreamIsIdle` failed before the change. The reproduction's file is intact.

## Cost

None.
