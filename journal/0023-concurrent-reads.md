# Reads on the network threads

## Problem

400,000 calls a second leave the apply thread 2.5 µs a call. A throwaway probe called the namespace directly, on the benchmark's
dataset at 40 million blocks with Zipf 0.99, on a shared 32-vCPU AMD EPYC VM. Five passes, in thread CPU time:

| Call | µs |
| --- | --- |
| Open | 5.1 to 6.0 |
| Stat | 2.8 to 4.1 |
| List | 5.0 to 6.5 |
| The `production` mix of the three | 5.1 to 6.2 |

So reads alone capped the server near 170,000 calls a second. In the profile, 58% was the name index's lookups and 22% block
locations, nearly all of it waiting for memory. I had expected skew to keep the hot paths in the cache, but with this exponent
a fifth of the calls go beyond the first million files.

## Options

| Option | Assessment |
| --- | --- |
| Reads on the apply thread | The figures above. It is the parent of the commit "Answer open, stat and list on the network threads", and still the fallback. |
| Interleave a batch's lookups so that their misses overlap | Not built. I estimated 2 µs a read at best, which leaves nothing for the changes. |
| A read-write lock | Not built. A reader that is descheduled while it holds the lock stalls every change. |
| Optimistic reads (chosen) | The apply thread never waits. |

Applying a namespace edit takes a `StampedLock` for writing. A network thread runs the query without a lock, and keeps the
result only if no edit overlapped it. It tries four times; a second attempt finds its rows in the cache. Errors, blocks
without a location and everything else go to the apply thread, so there is one implementation of each call.

A torn read may throw, but cannot loop: every chain (hash bucket, treap, parent, blob, block, free list) is acyclic between
edits. The tables' memory is never unmapped under a reader.

I1 is unchanged. The result is queued to the apply thread, and passes the commit gate of the epoch that computed it. If that
epoch has ended, the result is dropped and the call runs again.

A query costs the same as before (4.3 to 6.5 µs for the mix), but on any of the network threads. The two designs
were not compared end to end, so the gain in calls a second is inferred from these costs, not measured.

`ConcurrentQueriesTest` reads on one thread while another renames and replaces files. It fails within a second when the
validation is removed.
