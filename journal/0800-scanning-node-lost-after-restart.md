# A restarted server declared a scanning node lost

## Problem

An independent tester (a model) found that a node that was still scanning was declared lost, and copied, if a new server was
elected before its first heartbeat (`maintenance/restart-loses-scanning-node`).

## Cause

Without a heartbeat the short timeout applied, which the journaled absence already exceeded.

## Fix

No timeout declares a node lost before it has sent this server a heartbeat or is silent.

## Checks

`RosterMonitorTest.restartedServerAwaitsTheFirstHeartbeatOfAScanningNode` fails without the fix. The reproduction passes.

## Cost

A loss that is due at a server's start comes up to 10 s later.
