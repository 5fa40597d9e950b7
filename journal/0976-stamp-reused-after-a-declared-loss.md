# Two appends share a stamp after a declared loss (open)

## Problem

An independent tester (a model) found that a node serves the bytes of a failed Go append. The node had finalized them and was down
when `declare-lost --blocks` closed the file at its saved length. A second Go append on another node then reached the same length.

## Cause

`RecoveryOutcome.Lost` closes the block under its old stamp, and Go and Rust can append without a new one. Both replicas have the same
id, stamp and length, so both are current. If the failed one is longer, it is stale, but `admin restore-appended` accepts it as a
source, by the code that 0975 ran.

## Fixes considered

None was implemented.

- Closing under the recovery stamp makes an unchanged replica stale too, so a block that is readable again today when its node returns
  would stay lost.
- A saved mark on the block, with a new block id before its next append, should work. It changes the records, the checkpoint and the
  append path.

## Checks

`RecoveryEvidenceTest.servesNoReplicaOfAFailedAppendAfterAnAppendOfTheSameLength` is expected to fail. The reproduction with
`SECOND_LENGTH=4096 DECLARES_SECOND_LOSS=0` reads the wrong bytes.
