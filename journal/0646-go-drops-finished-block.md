# Go dropped its finished block after a refused `addBlock`

## Problem

An independent tester (a model) found that after a quota error, a second `Write` and `Close` emptied the file
(`go-write-retry-drops-finished-block`).

## Cause

Go forgets its previous block after the refusal. The server took its next `addBlock` for a repeat of the first, and then accepted
length 0.

## Fix

Go keeps its call id in a retry, so its `addBlock` is never recognized as a repeat by its arguments. That call and `Close` fail,
and lease recovery keeps the block.

## Checks

`FencedStreamTest.goDoesNotGetItsFirstBlockAgain` fails without the rule. The reproduction passes.

## Cost

The file stays open until its lease is recovered.
