# Location replies

## Problem

`getBlockLocations` carries a path, an offset and a length, and nothing about its purpose. Release 0.1.0 guessed: a length that
was a multiple of 5,120 meant a Java stream, and every other reply ended before the first unreported block. Both gave wrong
answers with no error: hdfs-native read 4,194,304 of 6,000,001 bytes, and Java's checksum of a 10 MiB prefix covered 14 blocks.

## The callers

From the source of Hadoop 3.5.0, colinmarc/hdfs, hdfs-native and ClickHouse's libhdfs3. P is the prefetch size, by default ten
times the client's block size setting.

| Caller | Request | A shorter reply | A longer reply | A block without locations |
| --- | --- | --- | --- | --- |
| Java open, and reopen after failures | 0, P | Fetches the rest by path, without comparing | Right | Reopens and compares; fails after about 20 s |
| Java, missing block or refused token | offset, P or the rest of a positional read | Asks again | Right | As above |
| Java checksum | 0, any | **Wrong** | **Wrong**: digests each extra block at length 0 | Error |
| `getFileBlockLocations` | any | **Wrong** | Extra entries | An entry without hosts |
| Go read and checksum | 0, file length | Read error; **wrong** checksum | | Error |
| Rust | 0, 2^63 - 1 | **Wrong**: early end of file | | Error |
| C++ | position, P | Asks again | Right | Asks again by path, 60 times |

## Design

A reply is never shorter than its range. It is longer only from offset 0 with a length that is a multiple of 640 MiB, which is P
for every block size that is a multiple of 64 MiB. The generated configuration sets P to 10 PiB, such a multiple: for that length
the whole file *is* the exact range, whatever `dfs.blocksize` a program sets, and 0.1.0 recognizes it too after a rollback.

The configurations that 0.1.0 generated set P only through `client.block-size`, which the first version overlooked until a review. So ten
times that size also counts, but only on a file system that was created at feature version 1. A newer one never had such configurations,
and gives that prefix its right checksum.

Streams keep the placeholders of [0240](0240-placeholders-for-unreported-blocks.md). A later range goes without tokens only to a
caller that sends a retry count, which libhdfs3 does not.

Other callers never ask again. They get a retryable error while routers hold calls for a start-up safe mode, for 2 s after it, and if no
block of the range is readable. Otherwise an unreported block is listed without locations, so the reported ones can be read.

The first version judged by itself whether reports had stalled, after 2 s, while routers gave up after 0.9 s. In between, rclone and
hdfs-native got the retryable error, which they do not retry. Both now use the one judgement of `ServiceStateWatcher`.

## Conflicts that remain

| Request | Callers | Choice |
| --- | --- | --- |
| 0, a multiple of 640 MiB, on a longer file | A stream with Hadoop's defaults; a prefix checksum; `getFileBlockLocations` | Every block. Storage nodes refuse a checksum of 0 bytes, so the checksum fails. The locations have extra entries. |
| 0, ten times another block size | A stream without the generated prefetch size; a prefix checksum | The exact range. Such a stream behaves as on HDFS. The other choice fails the checksum of every prefix that is a multiple of 5,120 bytes. |
| A later range from libhdfs3 | A stream of this file; a stream of a file that it replaced | Tokens. That client compares nothing and never reopens, so without them it cannot survive the loss of a node. |

Rejected from the source: answering the extra blocks' checksums with `ERROR_ACCESS_TOKEN`. The client then fetches the list again,
but has already subtracted the block from its range. That also made an expired token give a wrong checksum, so a checksum request
now never gets that status.

## Why the tests missed it

The simulator compared a reply with the same *number* of the file's first blocks, so it accepted any prefix, and it opened files
only through `getLocatedFileInfo`. It now requires every block, and also asks for ranges. The old behaviour is a planted bug. The
black-box checker read only through Java streams, the one caller that the guess served. A unit test asserted the short reply.
