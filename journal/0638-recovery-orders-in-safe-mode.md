# Recovery sent orders in safe mode

## Problem

An independent tester (a model) found finalize and copy orders during a manual safe mode (`repair/recovery-orders-in-safe-mode`).

## Cause

Only the final record checked safe mode. A client's `reportBadBlocks` also caused an order.

## Fix

An attempt checks before each step and fails, and is repeated after safe mode. A client's report is ignored in safe mode.

## Checks

`BlockRecoveryTest.sendsNoOrderInSafeMode` fails without the attempt's check. The reproduction passes.

## Cost

None.
