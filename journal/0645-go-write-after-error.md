# Go closed a block at a length that no replica had

## Problem

An independent tester (a model) found that a Go appender that went on after an error lost the file's closed bytes
(`go-write-after-error-destroys-closed-block`).

## Cause

Go reports a failed pipeline once, and then calls `addBlock` with its buffered length. The server closed the previous block
unchecked.

## Fix

Go's `addBlock` is held, as `complete` is, until the minimum count of replicas is reported at that length.

## Checks

`RecoveryEvidenceTest.doesNotCloseAGoWritersBlockAtALengthThatNoReplicaHas` fails without the check. The reproduction passes.

## Cost

Go waits for incremental reports at each block boundary. Not measured.
