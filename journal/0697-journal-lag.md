# `wait-healthy` waits for a lagging journal node

## Problem

An independent tester (a model) found it (`journal/wait-healthy-ignores-lagging-journal-node`). The command succeeded while a returned node
was copying a checkpoint, and stopping another node stalled changes for 93 s.

## Cause

A node counts as voting however far its log lags.

## Fix

The command has the active server commit a record that changes nothing, and every journal node must have synced it within 3 s. With an older
server, it uses the latest committed transaction.

## Checks

`StopConditionsTest.namesEachJournalNodeThatLacksTheTransaction` fails without the comparison. No test covers the command's use of it. The original
reproduction no longer shows the bug.

## Cost

One record, of feature version 1, for each check.
