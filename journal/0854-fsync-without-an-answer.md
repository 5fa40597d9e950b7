# `fsync` recorded an unconfirmed length

## Problem

From the project's own records (K15, 0637): if no member answered within 1 s, the previous block's length could still be recorded
for the next.

## Cause

Without an answer the claim was accepted.

## Fix

The server waits 5 s for the first answer, and then refuses the call retryably. The claim still stands if members answer but none
knows its acknowledged length, as nodes of an earlier release do not.

## Checks

`RecoveryEvidenceTest.recordsNoLengthForALaterBlockUntilAMemberAnswers` failed before the change.

## Cost

The first flush of a later block waits while the server reaches none of its members.
