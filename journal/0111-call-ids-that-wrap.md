# Call ids that wrap

## Problem

The retry cache compared a call id with its client's highest evicted id in 31-bit serial arithmetic. A Hadoop JVM numbers all
calls of all its clients from one counter, reads included. So 2^30 calls after a client's last evicted change, its new changes
looked old and were refused for the next 2^30. At 50,000 calls a second that starts after six hours.

Working on it showed a worse case. On a cluster with few changes an outcome stays cached through a whole wrap, and a new call
with the same id then got the old result and did not run. With a million cached changes of one client, that is about 500 of its
next million.

## Options

| Option | Verdict |
| --- | --- |
| Refuse only within a window behind the mark | Shortens the refusal, and leaves the wrong answers |
| Never refuse a first attempt | Breaks I4: attempt 0 can be the delayed one, and the Go client sends no retry count |
| Expire by time | Safety would depend on a clock (I2) |
| Unwrap the ids (chosen) | Each client's newest change is remembered, and an id means the first sequence number at or above 2^28 before it |

The newest change uses four spare bytes of the client's mark row, at a granularity of 2^16. An outcome's wrap count uses the
spare bits of its edit type. Both are zero in an older checkpoint, which then means what it did before, so the format has not
changed. A client gets a row before its first eviction only once its ids pass 2^28, so short-lived clients do not push out marks.

## What remains

Ids that are equal modulo 2^31 cannot be told apart, so some window must be chosen. A retry is protected while its client makes
268 million further calls, which is 90 minutes at 50,000 a second. A client that makes no change at all for 1.88 billion ids can
still be misread. docs/limits.md states both. `RetryCacheTest` takes a client through more than a thousand wraps.
