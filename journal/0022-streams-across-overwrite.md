# A stream that is open while its file is overwritten

## Problem

Hadoop's client fetches ten blocks' locations when it opens a file, and later ones by path. If the file has been replaced, it
continues in the new one without an error. The client compares block ids only after every replica of a block has failed.

## Options

Each was built and run with the unmodified 3.5.0 client (`OverwriteUnderStreamIT`). The stream reads 10 of 15 blocks, the file
is overwritten, and the stream reads on.

| Server | Straight on | The same client opens the new file first | A failover first |
| --- | --- | --- | --- |
| As HDFS | New bytes | New bytes | New bytes |
| Remembers the file id per client and path, and refuses a later range of another file | Right | New bytes | New bytes |
| Returns every block at open (chosen) | Right | Right | Right |

"Right" means the old bytes or an error. Refusing fails because a location request does not say which stream it is for, and
because journaling each open is unaffordable. It would also put a map entry on every open.

Returning every block costs only files of more than ten blocks. It is why a file is limited to 10,000 blocks by default. Tokens
are signed while the reply is encoded, so they cost the apply thread nothing.

## Recognizing an open

`getFileBlockLocations` uses the same call and passes the reply on unfiltered, so returning every block to every request would
change its results. An open asks for offset 0 and ten times the client's block size, which the server does not know. It takes
a request from offset 0 for a multiple of 5,120 bytes as an open. An explicit range of such a length gets extra locations. The
Go client always asks for the whole file.

## What remains

The client still fetches locations by path, without comparing, in three cases:

- The reply ended before a block that was not reported yet, just after a restart.
- A block token has expired, after 10 hours.
- `dfs.client.read.prefetch.size` is set to less than the file's length, and not to a multiple of 5,120.
