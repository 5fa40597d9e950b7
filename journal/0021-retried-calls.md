# Retried calls

## Problem

I4 says that a retried call takes effect once and returns its first result. The cache is bounded by count, and a call that may
have been evicted must fail instead of running again.

## Every change is cached

HDFS caches only the calls that it labels at-most-once. But `mkdirs`, `setPermission` and `truncate` are idempotent only when
nothing happens in between: if the reply is lost and another client deletes the directory, the retry creates it again. So every
record that a call writes carries its identity. An outcome is 24 bytes, and the reply is rebuilt from it and the request.

## Telling "evicted" from "never ran"

| Option | Result |
| --- | --- |
| Fail any retry that is not in the cache, once anything has been evicted | Fails every call that safe mode or a standby refused first |
| Expire by time, as HDFS does | Safety would depend on a clock (I2) |
| Trust the retry count | The Go client never sets it |
| Keep each client's highest evicted call id (chosen) | Exact, because a client's call ids increase |

The marks are a second ring of the same capacity, 4 million by default. One case remains: a retry runs again if it comes after
4 million further changes and after the marks of 4 million other clients have been added.

The capacity is in the first namespace record, not in each server's configuration, because servers with different capacities
would evict differently and their tables would diverge.

## A delayed first attempt

Attempt 0 of a delete waits in a paused server's socket. Attempt 1 finds no file and returns false, which writes no record.
Someone creates the file, and attempt 0 then deletes it. Dropping calls whose connection has closed narrows this window, but a
partition hides the close. So a retry that ends without a change writes a small fence record, and earlier attempts fail on it.
First attempts, and refusals that are retryable, write nothing.

## What a retry cannot return

`append`, `addBlock` and `updateBlockForPipeline` return a pipeline and a token. If the lease was recovered or the file deleted
between the attempts, the retry gets the error that the client's next call would get. Storing whole replies would need
variable-length entries, for a reply that is useless.
