# The status shows only committed records, and the balancer keeps its count

## Problem

From the project's own records (K16). Without a journal majority, the status could show uncommitted records. The balancer's moved bytes
restarted at a failover.

## Cause

Such a server answers from its applied state. The count was in memory only.

## Fix

The active server takes a snapshot of the shown state twice a second, and without a majority answers `status` and `audit` from the last
committed one. It then omits the repair counts. Our first version confirmed each snapshot with a journal round, which delayed changes on a
slow link and failed `ImpairedActiveTest`.

The balancer journals its count in each round in which it changes. Such a record can be undone, so that a deposed server need not reload.

## Checks

`StatusTest.leavesOutUncommittedRecordsWithoutAJournalMajority` and `BalancerTest.keepsItsCountOfMovedBytesAcrossAFailover` failed before
the change.

## Cost

That status can lack the last second of committed records. The count needs feature version 3, and leaves out the moves that were active at
the failover.
