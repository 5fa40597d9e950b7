# `fsync` recorded the previous block's length

## Problem

From the project's own records (K15): if one thread syncs while another crosses a block boundary, the file's length is too high
and readers fail.

## Cause

Hadoop's `flushOrSync` reads the block's length and sends it later, outside its lock. The call names no block.

## Fix

After a stream's first block, the server asks the members for their acknowledged length, and records no more than that. The first
sufficient answer ends the wait. If no member knows it within 1 s, the claim is recorded, because a length that is too high
protects saved bytes.

## Checks

`RecoveryEvidenceTest.doesNotRecordALengthOfThePreviousBlockForTheNextOne` fails without the change. The race was not provoked
with a real client.

## Cost

One round trip to a storage node for the first flush of each later block, and for each `UPDATE_LENGTH` there. Not measured. A new
kind of order, which older nodes fail.
