# `fsync` recorded the previous block's length if the members had restarted

## Problem

From the project's own records (K15, 0854).

## Cause

A restarted member failed the length query, so the writer's claim stood.

## Fix

It answers with its stored length. Nodes of earlier releases lack the query, so the claim still stands if every member is one.

## Checks

`RecoveryEvidenceTest.recordsNoLengthOfThePreviousBlockAfterTheMembersHaveRestarted` failed before the change. The race was not
provoked with a real client.

## Cost

None measured.
