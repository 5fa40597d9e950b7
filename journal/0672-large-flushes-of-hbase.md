# Large flushes of HBase's log

## Problem

An independent tester (a model) found (`hbase-large-put-stops-region-server`) that one batch above 2 MiB blocked every write of its region
server.

## Cause

HBase sends a flush as one packet of up to 12 MiB, and nodes refused more than 2 MiB.

## Fix

`transfer.max-packet-size` is 16 MiB, as on HDFS, within the budget of [0671](0671-memory-for-large-packets.md).

## Checks

`PipelineWriteTest.acceptsLargestPacketOfHBase` fails with the old default. The reproduction's puts finish with no log roll.

## Cost

None.
