# Rust recorded a length that no replica had

## Problem

An independent tester (a model) found that a Rust writer that died after `updatePipeline` left a file that could be neither read
nor recovered (`writers/rust-recovery-records-unwritten-length`).

## Cause

hdfs-native 0.12.4 sends its buffered length, and the server recorded it as saved.

## Fix

For that client, the record keeps the block's earlier length.

## Checks

`RecoveryEvidenceTest.ignoresTheBufferedLengthThatARustWriterSendsWithItsPipeline` fails without the change. The reproduction
passes.

## Cost

None.
