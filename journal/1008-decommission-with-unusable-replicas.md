# The only holder of a newer replica was decommissioned

## Problem

An independent tester (a model) found it in the code. After a restore, a node with the only replica of an appended block became
`DECOMMISSIONED` before `restore-appended` had used it.

## Cause

Only current replicas made a block depend on a draining node.

## Fix

An unreadable block also depends on a node with a newer or corrupt replica, until `declare-lost --blocks` gives it up.

## Checks

`RepairProgressTest.keepsDrainingANodeWithTheOnlyReplicaThatIsNewerThanTheMetadata` failed before the change.
