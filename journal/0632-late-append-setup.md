# A late Go setup made every replica stale

## Problem

An independent tester (a model) found that a 3 s pause of one node during a Go append lost a closed block
(`go/timed-out-go-append-destroys-closed-block`).

## Cause

Go appends under the current stamp, and its `Close` succeeded before the setup arrived. The setup then reopened the replicas of a
closed block.

## Fix

Under an unchanged stamp, `DeferredAppendWriter` reopens the replica only for the first new byte, and checks the stamp, length and
fence again then. Go sends no byte after a failed setup. `admin restore-appended` also uses replicas of the present history now,
which recovers blocks that earlier releases lost this way.

## Checks

`RecoveryEvidenceTest.keepsReplicasCurrentWhenAnAppendIsSetUpAfterItsClose` fails without the deferral.
`restoresAClosedBlockFromReplicasThatWereReopened` covers the command. The reproduction passes.

## Cost

The members of a Go or Rust append sync the reopening one after another, with the first packet, instead of together. Not measured.
