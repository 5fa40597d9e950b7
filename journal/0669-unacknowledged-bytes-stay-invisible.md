# Unacknowledged bytes stay invisible

## Problem

An independent tester (a model) found (`writers/reader-sees-unacknowledged-bytes`) that a reader got bytes that lease recovery then dropped.

## Cause

A member finalized its replica before later members had its data, and a restarted one answered with its stored length. Two more paths had
the same fault: a recovery that had finalized a replica but not committed, and HBase's log, whose members acknowledge separately.

## Fix

A member finalizes only after the later ones have acknowledged all data. Restarted and recovered replicas go through the rule of
[0668](0668-length-of-an-open-block-after-restarts.md). For HBase's log the server takes the shortest acknowledged length, and gives none
while a member is silent.

## Checks

`PipelineFailureTest.keepsBytesInvisibleThatNextMemberLacksAtLastPacket` and
`OpenBlockLocatorTest.showsOnlyBytesThatEveryMemberOfFanOutWriterHas` fail without the change. In the reproduction, the first case reads
exactly the recovered bytes, and the second read fails with an error.

## Cost

When Go or Rust closes a block, its members sync one after another instead of together.
