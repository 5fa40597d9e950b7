# Leases expired while the journal had no majority

## Problem

An independent tester (a model) found that live writers lost their files after such an outage
(`writers/leases-expire-during-journal-outage`).

## Cause

The server refused renewals, but kept counting. A pause of the only server had the same effect.

## Fix

Every lease counts as renewed throughout a time without a majority, and a pause of over 3 s, as it does at a failover.

## Checks

Both cases of `LeaseOutageTest` fail without the change. The reproduction passes.

## Cost

A dead writer's limits start again after such an outage. Another tester noted that a failover does so too. That stays, because a
successor does not know the renewals, and is now documented.
