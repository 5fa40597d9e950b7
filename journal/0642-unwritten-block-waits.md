# Recovery of an unwritten block waited for a dead member

## Problem

An independent tester (a model) found that the file stayed open although two healthy members lacked the block
(`datapath/recovery-waits-despite-two-answers`).

## Cause

A replaced disk gives the same answer, so the answer proved nothing.

## Fix

The answer carries the node's session id if no volume has been out of service in that process. The active server notes the last
issued stamp when it first sees a session. A member whose session is older than the block, and that lacks it, never had it. No
clock is involved.

Accepting any two answers was rejected, because HBase's log flushes without recording a length.

## Checks

`RecoveryEvidenceTest.dropsAnUnwrittenBlockWithoutWaitingForADeadMember` fails without the change. Two other cases check that a
restart or a volume outage still waits. The reproduction passes.

## Cost

A new field in the answer. After a failover, or on a node that has ever had a volume outage since its start, the recovery waits as
before.
