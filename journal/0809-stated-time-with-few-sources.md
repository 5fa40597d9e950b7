# The stated repair time ignored the sources

## Problem

An independent tester (a model) found that raising the replication of 100 MiB on one node took 52 s, where 19 s were stated
(`repair/stated-time-ignores-source-limit`).

## Cause

The formula divided by the number of targets. One source that may send 2 MB/s needs 52 s for 100 MiB, so no schedule can meet it.

## Fix

This is a changed promise, not a fix. The stated time is at least 10 s + 1.1 × the busiest source's bytes ÷ the bandwidth, in the
status and the docs. A block's bytes are divided evenly among its holders, which can exceed the best schedule. The factor is below
the 1.25 of the other term, so sources within 13% of an even spread change nothing. The black-box checker keeps the earlier,
stricter formula.

## Checks

`RepairProgressTest.meetsTheDeadlineOfTheStatusWithOneSource` fails without the change. The reproduction passes.

## Cost

A later deadline when few nodes hold the sources. Not tested: blocks of which one copy takes longer than the 10 s of slack.
