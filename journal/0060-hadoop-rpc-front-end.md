# The Hadoop RPC front end

**Problem.** One apply thread must serve 400,000 calls a second from 3,000 connections, which leaves it 2.5 µs a call.
Nothing that can run elsewhere may run there, and no client may make the server's memory grow without bound.

**Design.** Network threads parse a call into a Hadoop-free record. The apply thread hands back a result record, and the
connection's own thread builds the protobuf, signs block tokens and writes. A connection is not read while it has 64
unanswered calls, 2 MiB of unanswered requests, or unsent replies, so overload becomes TCP backpressure and each
connection has the same share of the queue. Netty's `ByteToMessageDecoder` was not usable for this: it keeps reading the
socket while its decoder consumes nothing.

**Measurement.** A throwaway harness, with the real front end on 6 threads, a stub that answers from another thread, and
`getBlockLocations` replies of 3 blocks with 3 replicas. Loopback on a shared 32-core machine at a load average of 19 to
40, so CPU time for each call says more than the rate. Three alternating runs of 3 s each.

| Variant | 3,000 connections, 1 call each | 50 connections, 32 calls each |
| --- | --- | --- |
| As committed | 19.3–22.3 µs, 214,000–307,000/s | 6.9–7.9 µs, 590,000–815,000/s |
| A flush for every reply | 17.6–23.4 µs, 240,000–336,000/s | 13.6–15.2 µs, 369,000–426,000/s |
| No cache of encoded storage nodes | 20.8–22.5 µs, 259,000–283,000/s | 7.7–8.0 µs, 694,000–718,000/s |

- Coalescing flushes halves the cost for a client with many calls in flight. With one call on each connection there is
  nothing to coalesce, and it gains nothing.
- The guess that encoding node descriptions would dominate was wrong. The cache gains about 0.5 µs, within the noise.
- With one call on each connection, about 13 of the 20 µs are what batching removes: the read, the write, and the loopback
  delivery that the write performs. 400,000 calls a second then need about 8 cores, so the default is a third of the
  processors. Hand-written protobuf encoding could save at most part of the other 7 µs, and was not tried.

**Wrong guess.** Simple authentication seemed to need no SASL. But a client that holds a block token offers SASL to a
storage node's RPC port, and must be answered with an immediate success.
