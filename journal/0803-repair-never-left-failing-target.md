# Repair never left a target whose copies all fail

## Problem

An independent tester (a model) found that every copy went to a node that was partitioned from the other storage nodes, because it
was in the best rack (`repair/repair-retries-partitioned-target`).

## Cause

A failed copy counted only against its source.

## Fix

`CopyFailures` keeps failed pairs of nodes for 30 s. A copy prefers a source that has not failed with its target. A target is
avoided when it has failed with all sources of the block, or with two sources in a row, even if the replica then goes to a worse
rack. It is still tried when no other node can take the replica.

## Checks

`RepairProgressTest.copiesToAnotherRackWhileTheBestOneIsPartitioned` fails without the fix.
`keepsTheRackRuleWhileOneSourceIsPartitioned` checks that a bad source is not blamed on the targets. The reproduction passes.

## Cost

A replica in a worse rack is moved later. Such a move can wait 30 s after a failed copy.
