# Go appends failed while one holder was down

## Problem

An independent tester (a model) found this during a maintenance (`go-append-fails-while-holder-is-down`).

## Cause

The pipeline listed unreachable holders last, and Go cannot drop a member.

## Fix

Go gets only the reachable holders, if they reach the minimum count. 0632 removes the stale replica that each failure left.

## Checks

`RecoveryEvidenceTest.leavesADeadHolderOutOfAGoAppend` fails without the change. The reproduction passes.

## Cost

The absent holder's replica becomes stale, and is replaced, as after a Java append.
