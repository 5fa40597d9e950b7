# An appended block stayed unreadable after its nodes had returned

## Problem

An independent tester (a model) found this after `declare-lost --blocks` (0860). A new test then showed that `restore-appended` could
restore wrong bytes: those of a failed Go append, which a second append had replaced on the other nodes.

## Cause

The returned replicas are longer than the closed block, and so stale. Appends without a new stamp can leave different bytes under one
stamp.

## Fix

`ReturnedBlockRestorer` restores unreadable blocks from stale replicas as that command does, outside safe mode and once no unreported
node can hold a replica. A node copies from an open replica only the bytes from before its reopening, which its file name records,
unless it has had a new stamp since. Replicas from before a restore, and those on nodes of earlier releases, still need the command.

## Checks

`RecoveryEvidenceTest.servesAnAppendedBlockThatWasDeclaredLostOnceItsMembersReturn` and `restoresNoBlockFromTheBytesOfAFailedAppend`
failed before the change.

## Cost

While a block is unreadable, a worker visits the replicas that are not current every 10 s, and restores up to eight blocks.

## Later

The automatic restore was removed again (0975). The limit on copies from an open replica stays.
