# The gateway and libhdfs3 read no block of a file whose first block was unreported

**Found by** an independent tester (a model); [1197](1197-open-without-the-first-block.md) fixed it only for Java streams.

**Cause.** Both waited in the open, which does not say which blocks the reader needs. The gateway also asked for the file's first byte before each open, in order to wait without a permit.

**Fix for the gateway.** The server grants its opens at once, and lists unreported blocks without locations. Hadoop's stream opens the file again when it needs such a block, and compares the blocks. Before that
open, `BlockLists` now asks for the bytes of the read in progress, and the server holds that request. A waiting download so takes none of the gateway's 250 permits for reads.

**Fix for libhdfs3.** Its open is granted once reports have stalled and another block is reported. By its source, a stream that needs the first block repeats its request for a minute. At offset 0 that request equals an
open, and the stream compares nothing, so it could continue in a replacement. Such an open is therefore journaled under a second key, and that client gets no other version at the path.
Where that record is impossible, before feature version 5 or after an eviction, the open is refused as before.

**Cost.** Such a libhdfs3 client cannot open a replacement at that path while its record lasts. It already failed at the end of one. A download during a start can sleep up to 0.2 s before it waits.

**Tests.** `OverwriteUnderStreamIT.gatewayReadsReportedBlockAndWaitsForAnUnreportedFirstBlock`, and `grantsEveryOpenWithoutTheFirstBlockToAGatewayAndLibhdfs3` and
`refusesAReplacementToLibhdfs3AfterAnOpenWithoutTheFirstBlock` in `BlockLocationsTest`. The real libhdfs3 was not run.

**Still open.** A JVM's second open waits for 50 s; see [4104](4104-reads-that-still-wait.md).
