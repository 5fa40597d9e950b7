# Reads that still wait or fail, and why

**Found by** independent testers and developers (models), in earlier entries. Each case has two histories that give the server the same evidence, and no one answer is right for both.

## Open blocks

| Case | The other history | What going on would do | Test of that history |
| --- | --- | --- | --- |
| Two members have restarted, and the third is down | Both run on disks from before the write, which the fault model allows, and the third has the acknowledged bytes | A short read | `givesNoShortLengthFromTwoDisksThatPredateAnAppend`, `givesNoShortLengthFromTwoEquallyOldDisks` |
| After a power loss, one member has the first packet of a Go or Rust append | For the old length: the same two old disks. For the new length: that member is lost before the recovery. | A short read, or bytes that the file then loses | `hidesBytesOfAnAppendThatARecoveryWithoutTheirOnlyHolderDrops` |
| One member of HBase's log is silent | It has fewer bytes than the others, and a recovery later relies on it alone | Edits that the log then loses, which HBase's replication would have shipped | `hidesBytesOfAFanOutWriterThatARecoveryOnTheSilentMemberDrops` |

The tests are in `OpenBlockLocatorTest`. The second wait ends with the recovery that the server starts after 20 s for Go and 2 minutes for Rust. The others end when the member answers or the lease is recovered.

Only new evidence could end them sooner. These options were designed, and not built:

- *Copy the first packet to the finalized replicas.* That order has no epoch, so a delayed one could reopen the replicas of a block that has since been closed at its old length.
- *Journal the length that a reader of HBase's log gets.* A read would then make a change, which safe mode forbids, and the loss of the two members would need an operator.
- *Give Go's and Rust's appends a new stamp.* See [1511](1511-appends-keep-their-stamp.md).

## Unreported blocks

A Java stream that lacks its first block opens its file again, with the same call as a new stream. It does so only 3 or 12 times, so it waits only if those calls do. Granting every second open would make it fail after
about 20 s instead of minutes (`grantsTwoStreamsOfOneJvmAFileWithoutItsFirstBlock` stays an expected failure).

A stream with an overridden prefetch size is the same choice, made the other way: its repeated open equals `getFileBlockLocations`, which must not wait. With Hadoop's defaults each call must end within 60 s, so four waits cannot
reach the previous release's 330 s ([1780](1780-wait-at-a-placeholder.md)).

- *A placeholder for the first block* makes a sequential stream ask for offset 0 and take the reply without a comparison. It could mix two files.
- *Waiting at a storage node* would delay only the streams that need the block. But the node does not learn when the block is reported, so each would hold a data thread, and resume up to a minute late.

## Other calls

| Case | Why it stays |
| --- | --- |
| Go's first read after growth and a failover | The request has only a path and a length, which a longer replacement fits too. Granting it returns a prefix of another file. Routers would have to keep each status. |
| Rust's read after a truncate between two statuses | deltalake sends the same calls and reads with the first length. |
| An error of `dfsadmin` after seven pings | The two lengths of a response are then sent, and suit a result or an error. A response to an unknown call id, as a keep-alive, ends the client's connection with `NullPointerException`. |
| A positional read of many blocks after its tokens expired | After `ERROR_ACCESS_TOKEN` it ignores a failed request for locations and uses the compared list, which would cost no attempt. But a sequential read sends the same request, and fails with it. |
| A flushing append of Hadoop 3.3 or 3.4 behind a short block | The client takes its chunk boundary from the file's length. Stating a larger block size in the reply would only move the failure, and give every client oversized blocks. |

These five follow from the clients' source, and were not tried on processes.
