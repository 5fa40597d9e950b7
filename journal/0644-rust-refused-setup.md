# Rust committed a stamp that no replica had

## Problem

An independent tester (a model) found that one partitioned node made every replica of a Rust writer's block stale
(`rust-refused-setup-makes-all-replicas-stale`).

## Cause

hdfs-native ignores a refused setup, and calls `updatePipeline`.

## Fix

For that client the call is refused retryably until the minimum replica count of members has reported the new stamp. A block with no
saved bytes and no reported replica is exempt, so that a setup that reached no member still recovers.

At first one member was enough for a new block. The simulator then lost a block whose only resumed replica became corrupt.

## Checks

`RecoveryEvidenceTest.refusesTheStampOfARustWriterWhoseSetupFailed` fails without the check. In the reproduction the write still
fails, and recovery keeps every byte.

## Cost

A Rust pipeline recovery can wait for an incremental report. The write fails if its setup reached too few members.
