# Write tokens permit no read

## Problem

An independent tester (a model) found (`namespace/write-only-user-reads-file`) that a user with only write permission read a file's last
block with the token from `append`.

## Cause

Every token permitted reading. A write token also let its holder have the replica transferred to any address.

## Fix

Reads and block checksums need a read token. From feature version 3, a write token names the one address to which the replica may be
transferred: the last node of the reply, which is the replacement. A challenge between the two nodes was rejected, because a listener could
relay it to a real node.

## Checks

`BlockReadTest.refusesReadAndChecksumWithWriteToken`, `PipelineRecoveryTest.transfersReplicaOnlyToTargetInToken` and
`BlockLocationsTest.namesReplacementAsTransferTargetInWriteToken` fail without the change. The reproduction's read is refused.

## Cost

A new token format. Transfers are restricted only for tokens that are issued after finalization.
