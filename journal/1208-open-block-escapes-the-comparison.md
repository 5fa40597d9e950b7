# A stream with a short prefetch size reads other bytes at the same offset after a truncate

**Found by.** An independent tester (a model), `short-prefetch-stream-rereads-footer-after-truncate`. The earlier build shows it too. [1340](1340-truncate-marker.md) fixes it from feature version 3.

**How it shows.** A stream reads its file's end. The file is truncated, and perhaps appended to. Once the stream's tokens have expired or its nodes have restarted, it reads the new bytes, or ends early.
It needs no failover. With the generated configuration the read fails, as it should.

**Cause.** Hadoop compares the common prefix of two block lists, and an open last block is in neither. [1206](1206-open-last-block-hides-a-truncate.md) only changes a refused later range.
The stream needs none if its comparison gets every block from `OpenedStreams.expandOpen`, or if the new last block is open. Since [1205](1205-reopen-after-a-truncate.md), every prefetch size gets that expansion
once another stream of the JVM has failed. That 1205 widened the bug is inferred, not measured. Undoing it would close at most that variant, and leave the JVM unable to read the file.

**Outline of a fix.** The comparison and a new stream's open are the same request, so the server cannot fail only the first. It could refuse the opens of a reader in `truncatedFileIds`, which makes the file unreadable
for that JVM. Or it could give that reader a list that differs from its earlier ones in the first block, such as a placeholder, and grant the range that resolves it. Neither was tried: no time was left for an independent test.

**Tests.** In `OverwriteUnderStreamIT`, `streamWithShortPrefetchNoticesATruncateOfItsOpenLastBlock` and `streamWithShortPrefetchNoticesATruncateWhileTheNewLastBlockIsOpen` are expected to fail. Both read an appended byte.
