# Suspended subtree checks expire

## Problem

Found by an independent tester (a model). After 64 clients had abandoned a content summary, changes below its directory stayed slower.

## Cause

The checks were kept for a retry without a timeout, and each examined every change.

## Fix

A suspended check is discarded after 30 s.

## Checks

`SubtreeChecksTest.discardsASuspendedCheckAfterItsTimeout` failed before the change. The reproduction passed with `IDLE_SECONDS=35`
(one run). Its default of 5 s is within the timeout, and was not run.

## Cost

The slowdown remains for those 30 s. A later retry starts its check again.
