# Refilling a deleted directory halted both servers

## Problem

Found by an independent tester (a model). After a directory of 30,000 sequential names was deleted and refilled, one more entry
halted both metadata servers with `StackOverflowError`. 4a24d60 has the bug too.

## Cause

The reclaim freed the treap's root first, which sorted the free rows by priority. Sequential names on those rows form a chain,
and the treap's operations were recursive.

## Fix

Insertion, removal and counting are loops that build the same tree. From feature version 3 on, reclaim records free entries in name order.

## Checks

`DirectoryTreeTest.changesAndCountsATreapOfLinearDepth` and `recreatedDirectoryIsBalancedAfterAReclaimInNameOrder` failed before the change.
The reproduction passed (one run).

## Cost

A new field in the reclaim record. Rows freed before finalization can still form a chain, in which an operation takes linear time.
So can the 256 rows that a delete record frees itself.
