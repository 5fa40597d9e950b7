# Corruption in open blocks

## Problem

An independent tester (a model) found (`reports/corruption-report-of-open-block-ignored`) that a corrupt replica still counted as current
after readers had reported it.

## Cause

The server dropped reports for open blocks, and a node verified only an exact, finalized version. The scrubber skipped open replicas too.

## Fix

The report is passed on. The node verifies whichever replica it has from that stamp on, and still confirms only the exact version. The
scrubber reads open replicas. Remembering the report until the close would leave a long-lived log on the damaged member.

## Checks

`BlockLocationsTest.passesClaimOfCorruptionInOpenBlockToTheNode` and `ScrubberTest.findsDamageInOpenReplica` fail without the change. In the
reproduction the replica is detected.

## Cost

A Go write fails when a member's replica is found corrupt, because that client cannot replace a member.
