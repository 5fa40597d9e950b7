# A standby needs a journal majority of its own

## Problem

An independent tester (a model) found it (`operator/wait-healthy-ignores-cut-off-standby`). `wait-healthy` succeeded while the standby
reached no journal node.

## Cause

It checked the journal nodes only in the active server's status. `failover` had the same gap.

## Fix

`StopConditions` holds the conditions of `wait-healthy`, `failover` and `maintenance wait`. A standby must see a voting majority, and reach
a committed transaction within 3 s. `wait-healthy` also waits while a server is impaired.

## Checks

`StopConditionsTest.standbyNeedsAJournalMajorityOfItsOwn` fails without the majority condition. The original reproduction
no longer shows the bug.

## Cost

`failover` refuses a standby that lags by more than 3 s.
