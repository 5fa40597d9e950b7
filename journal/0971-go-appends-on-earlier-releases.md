# A Go append left a holder out although its members did not verify

## Problem

An independent tester (a model) suspected that 0647 could make the only intact replica stale on storage nodes of feature version 2.

## Cause

Those nodes do not verify a replica before an append (0663).

## Fix

A silent holder is left out only if the others support version 3.

## Checks

`FencedStreamTest.goAppendKeepsASilentHolderUnlessTheOthersVerifyTheirReplicas` checks the members. The loss was not reproduced.

A tester also suspected that an append which its first member refuses reopens the other replicas. 0632 already prevents that:
`PipelineRecoveryTest.keepsReplicasFinalizedIfFirstMemberRefusesAppendWithoutNewStamp` passed without a change.

## Cost

On such nodes a Go append fails while a holder is down, as it did in their release.
