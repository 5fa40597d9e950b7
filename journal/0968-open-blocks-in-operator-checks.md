# `maintenance wait` and `fsck` misjudged open blocks on restarted nodes

## Problem

Independent testers (models) found that `maintenance wait` allowed a stop that made an open file unreadable. From the project's own
records (0699): a block whose replicas had all vanished passed for unwritten.

## Cause

The assessment ignored whether a member had restarted.

## Fix

It uses the start stamps of 0960. With a member absent, a block is unreadable unless the others can tell its length. A block from
before the server's start without any replica is degraded, unless a member has served since its allocation.

## Checks

`ServiceStateTest.maintenanceForeseesThatARestartedMemberCannotAnswerForAnAppend` and
`reportsAnOnlyMemberWhoseReplicaVanishedBeforeAServerRestart` failed before the change. The second now removes the file and restarts
the node. It used to call the store's deletion, which only an order does.

## Cost

A block that really is unwritten looks the same once all of its nodes and the server have restarted. `wait-healthy` then waits for its
writer or its lease recovery.
