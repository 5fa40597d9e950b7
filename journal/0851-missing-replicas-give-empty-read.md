# Two members without their replica made an open block read as empty

## Problem

An independent tester (a model) found that a reader got 0 of 100,000 flushed bytes, without an error.

## Cause

The second shortest of the lengths 0, 0 and 100,000 equalled the recorded length, because Go records none.

## Fix

Among restarted members, a length of 0 needs that answer from every member.

## Checks

`OpenBlockLocatorTest.showsEmptyBlockOnlyIfEveryMemberLacksBytes` failed before the change. In the reproduction the read fails
with an error, and is complete after lease recovery.

## Cost

A file whose last block has no pipeline yet cannot be opened while one of its members is down, until the writer abandons the block
or the lease is recovered.
