# Two members without their replica made an open block read as empty

## Problem

An independent tester (a model) found that a reader got 0 of 100,000 flushed bytes, without an error.

## Cause

The second shortest of the lengths 0, 0 and 100,000 equalled the recorded length, because Go records none.

## Fix

Among restarted members, a length of 0 needs that answer from every member that answers.

## Checks

`OpenBlockLocatorTest.showsEmptyBlockOnlyIfEveryMemberLacksBytes` failed before the change. In the reproduction the read fails
with an error, and is complete after lease recovery.

## Cost

None, but the fix is partial: the block still reads as empty while its only holder is stopped (`showsNoEmptyBlockWhileItsOnlyHolderIsStopped`).
Requiring an answer from every member was tried and undone. It failed `MemberFailureIT.opensFileWhoseNewBlockHasADeadMember`, because a new block
with one dead member gives the same answers. Members must also say whether they have restarted since the block was allocated.
