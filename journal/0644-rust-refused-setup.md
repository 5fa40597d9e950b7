# Rust committed a stamp that no replica had

## Problem

An independent tester (a model) found that one partitioned node made every replica of a Rust writer's block stale
(`rust-refused-setup-makes-all-replicas-stale`).

## Cause

hdfs-native ignores a refused setup, and calls `updatePipeline`.

## Fix

For that client the call is refused retryably until a member has reported the new stamp, or the minimum replica count if the block
has saved bytes. A block with no reported replica is exempt, so that a failed first setup still recovers.

## Checks

`RecoveryEvidenceTest.refusesTheStampOfARustWriterWhoseSetupFailed` fails without the check. In the reproduction the write still
fails, and recovery keeps every byte.

## Cost

A Rust pipeline recovery can wait for an incremental report.
