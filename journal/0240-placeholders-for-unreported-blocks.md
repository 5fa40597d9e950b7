# Placeholders for unreported blocks

## Problem

[0170](0170-streams-that-ask-again.md) ended an open's reply before the first unreported block, and remembered such streams on
that server. After a failover, a restart or 100,000 more of them, the stream asked for its other blocks by path, got tokens for
whatever file was there, and returned its bytes with no error. Default settings reach that.

## What Hadoop 3.5.0's client allows

- A stream that lacks a block asks by path, and compares nothing. `RetriableException` makes it repeat that call.
- A stream whose locations all fail opens the file again, and compares the two lists of block ids index by index. It does that
  three times, and then throws `BlockMissingException`. The server cannot tell that call from a first open.
- `ERROR_ACCESS_TOKEN` from a storage node makes it ask by path for that one block, once, and replace it in its list.

## Options

Only the last was built; the others were rejected from the client's source.

| Option | Why not |
| --- | --- |
| List unreported blocks without locations | Safe, but not retryable: the read fails after about 18 s |
| List only the reported blocks, with gaps | The comparison is by index, so it fails for an unchanged file once a gap is filled |
| Keep the map, and withhold tokens unless it has a matching entry | After a failover, an open of the new file by the same client makes an entry that the old stream then uses. A stream that has seeked past a gap also fails the comparison. |
| Alternate between a short and a full list, by soft state | Two streams of one client need opposite replies, as when a task reads several splits |
| Journal each partial open | Records at the rate of reads, while a restarted server is busiest |
| List every block, with placeholders for unreported ones (chosen) | |

## Design

The stream always has every block id, so it never lacks a block. An unreported block is listed with placeholder locations, which
are the addresses of an earlier block's holders under other names, and with a marker token. A node answers that token with
`ERROR_ACCESS_TOKEN`. The stream then asks by path, and gets `RetriableException` until the block is reported. The reply to that
call never has tokens, so the stream opens the file again, compares, and only then can read. No server remembers anything, and
`PartialOpens` is gone.

A placeholder is no replica in the sense of I7: nothing counts it or copies from it, and its token grants nothing.

## Costs

- A stream sleeps before it opens the file again, for up to 3 s with Hadoop's defaults. The generated configuration has 12
  rounds with a window of 200 ms instead of 3 rounds with 3 s, which on average take 21 s instead of 18 s before a read fails.
- A positional read discards the error of its call by path. When its retries run out it starts another round, and after the last
  round it throws `BlockMissingException` rather than the `RetriableException`. We preferred that to wrong bytes.
- A request from offset 0 for a multiple of 5,120 bytes is taken for an open ([0022](0022-streams-across-overwrite.md)), so
  `getFileBlockLocations` can show placeholders for such a length.
- The benchmark's clients ask again from the first placeholder, as they did from the end of a short reply. They only check
  locations, so they include the retries but not the sleep.

A client whose prefetch size is no multiple of 5,120 is still not recognized as a stream.
