# A fenced stream resumed its successor's block

## Problem

An independent tester (a model) found that a stream whose lease was recovered could write again once its client had appended to
the file. Half of its acknowledged bytes vanished (`datapath/fenced-stream-resumes-after-append`).

## Cause

The calls of a pipeline recovery compared only the client name, which all streams of a client share.

## Fix

`updateBlockForPipeline` and `getAdditionalDatanode` refuse a stamp below the committed one. A recovery always raises that stamp
or deletes the block, and a rightful stream knows each stamp before it is committed. `updatePipeline` already needed a later
stamp.

## Checks

`FencedStreamTest.cannotRecoverThePipelineOfItsSuccessor` fails with the check disabled. The reproduction passes.

## Cost

None.
