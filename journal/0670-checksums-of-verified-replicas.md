# Checksums of verified replicas

## Problem

An independent tester (a model) found (`reports/file-checksum-from-corrupt-replica`) that a third of the `getFileChecksum` calls were wrong
after one replica's checksum page was damaged.

## Cause

The stored chunk checksums were digested without a look at the data.

## Fix

The node verifies the range first, which marks a damaged replica corrupt and sends the client to the next. It sends the keepalives of
[0663](0663-append-on-a-corrupt-replica.md). A checksum of the checksum pages would be cheaper, but existing replicas have none.

## Checks

`BlockReadTest.refusesChecksumOfReplicaWithCorruptChecksumPage` failed before the change. The reproduction gets the right value 60 times. A
Java call that took 13 s succeeded.

## Cost

A file checksum, and so DistCp's comparison, reads one replica of each block, and counts towards `transfer.max-connections`.
