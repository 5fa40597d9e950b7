# An open block below its replication is degraded

## Problem

An independent tester (a model) found it (`operator/wait-healthy-ignores-short-pipeline`). `wait-healthy` succeeded with the synced bytes of
a replication-2 file on one disk.

## Cause

`PipelineAssessment` compared the serving members with the present pipeline alone.

## Fix

It compares them with the replication too. `wait-healthy` names the files and `hdfs debug recoverLease`. `admin nodes` names the file that a
drain waits for.

## Checks

`ServiceStateTest.reportsAnOpenBlockWhosePipelineIsShorterThanItsReplication` failed before the change. The original reproduction no longer
shows the bug.

## Cost

A rolling restart waits until a writer that does not replace members finishes its block, or its lease is recovered.
