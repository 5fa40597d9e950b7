# Java streams missed a truncate that kept their compared blocks

**Found by.** An independent tester (a model), `short-prefetch-stream-rereads-footer-after-truncate` ([1208](1208-open-block-escapes-the-comparison.md)), and the open case of
[1200](1200-placeholder-hides-a-truncate.md).

**Cause.** A stream's comparison misses an open last block, and an entry that a later range has overwritten. The server's record of such streams ends at a failover.

**Fix.** `ExtendedBlock.equals` also compares the pool id, which storage nodes of every release ignore, and every comparison includes the first block. From feature version 3, a truncate
that keeps that block first stores a marker in a hidden extended attribute, and replies append it to that block's pool id. A new table was rejected, because earlier builds of
version 3 refuse its checkpoint. The inode has four spare bits, which would repeat after 16 truncates.

A stream of the generated configuration also got `EOFException` for a placeholder beyond the new end after a failover. It now gets "has changed". The server's warm-up sent such a request and so ended early,
as a developer (a model) saw in `ClientPathWarmUpTest`. It now asks for later ranges with another length.

**Tests.** In `OverwriteUnderStreamIT`, both expected failures of 1208 pass, and `streamNoticesATruncateInItsUnreportedBlockAfterAFailover` failed without the fix.
`TruncateMarkersTest` covers checkpoints, appends and the hiding. All four cases of the reproduction now fail with "Blocklist has changed".

**A known issue that did not exist.** [1205](1205-reopen-after-a-truncate.md) says that newer streams fail when their tokens expire. An expired token makes a stream open its file again, and
only a placeholder makes it ask for a range, which those streams do not get. `streamOpenedAfterAPlaceholderAndATruncateRenewsItsTokens` shows that with Hadoop's client, and replaces the
expected failure, which sent a request that no such stream sends.

**Cost.** One more record and one attribute for a truncate beyond the first block. A stream with a short prefetch size that compares after a truncate now fails even if it reads only surviving
blocks, as every other stream does. An earlier development build of version 3 lists the attribute to superusers, and a stream of a marked file can fail after a failover to or from it.

**Still open.** Both cases before finalization, where earlier releases would show the attribute. `marksATruncateBeforeFinalization` and
`refusesALaterRangeToAStreamWithAPlaceholderAfterATruncateAndAFailover`, now at version 2, are expected to fail.
