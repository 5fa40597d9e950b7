# Emptied members of open blocks, and the counts of `dfsadmin -report`

## Problem

From the project's own records (K13). `fsck` missed a member of an open block that had lost its replica before a server restart. The report
always showed 0 corrupt replicas and pending deletions.

## Cause

A missing replica counted only with evidence of its loss, which a restart drops ([0410](0410-service-states-and-open-blocks.md)). The counts
were constants.

## Fix

For a block that was opened before the server started, a member without a replica is missing if another replica is reported, or if one of
its volumes is absent or lost. A block that has no recorded length, and whose files vanished from all members' working volumes, still looks
like one that was never written. The passes that find obsolete replicas also count them and the corrupt ones.

## Checks

`ServiceStateTest.reportsAMemberThatLostItsReplicaBeforeAServerRestart` failed before the change.
`StatusTest.countsCorruptReplicasAndPendingDeletions` covers the new fields of the status. We did not read nonzero counts from `dfsadmin`
itself.

## Cost

None measured. The counts are not updated in safe mode.
