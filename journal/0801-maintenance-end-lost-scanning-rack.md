# `maintenance end` declared a scanning rack lost

## Problem

An independent tester (a model) found that ending a long maintenance before the reports were complete copied the whole rack
(`maintenance/maintenance-end-loses-scanning-rack`).

## Cause

The downtime counted toward the timeout for the report. The same held for a window that expired during the scan, and for a rack
that returned just before its timeout.

## Fix

At version 3, the record that ends a maintenance restarts the absences: always for the command, and at the window's expiry for
nodes that are reporting. At any version, the timeout for a report runs from the start of the first process that heartbeats in the
absence. Later starts do not count. That start is not journaled, so twice the timeout bounds a crash loop across failovers.

We rejected journaling a return and a new absence, which older versions could apply: a failover between the two records would show
the volumes as present.

## Checks

`MaintenanceTest.maintenanceEndRestartsTheAbsenceOnce` and `RosterMonitorTest.nodeThatReturnsLateGetsOneTimeoutForItsReport` fail
without the fix. The reproduction passes.

## Cost

A new record field. A dead node is repaired one absence timeout after `maintenance end`, unless it is declared lost. Before
finalization the downtime still counts for a node that does not heartbeat yet, or was away for over two hours.
