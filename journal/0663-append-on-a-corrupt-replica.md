# An append on a corrupt replica

## Problem

An independent tester (a model) found (`datapath/append-makes-only-intact-replica-stale`) that an append during one holder's restart
continued on the other, corrupt replica. The intact one became stale, and the file unreadable.

## Cause

Nothing verified a replica before it took a new stamp. A transfer's source sent its bytes unverified, so the client blamed the target.

## Fix

A member verifies its whole replica in every pipeline recovery, and in an append whose pipeline has only the minimum size. A transfer's
source verifies too. Verifying in every append was rejected, because a pipeline of all holders makes no replica stale. A node does not know
the replication, so one case is not covered: three or more members, all corrupt, while an intact holder is not listed.

A large block's verification outlasts the setup's timeouts. A member that makes progress therefore sends its response in parts, padded with
unknown protobuf fields (`PaddedResponse`). Each part restarts the peer's read timeout, and earlier members relay them.

## Checks

`PipelineRecoveryTest.refusesNewStampForCorruptReplica`, `marksCorruptSourceOfTransfer` and `relaysKeepalivesDuringLongSetup` fail without
the change. The reproduction reads its 300,000 bytes. Java and Go appends succeeded with verifications of about 8 s; Java's timeout was 6.25
s.

## Cost

Those setups read the block on each member. That includes every append at replication 1. Go states a pipeline size that is one too small, so
its appends up to replication 3 verify too.
