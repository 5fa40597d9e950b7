# Cheap opens of large files

## Problem

An open returns every block ([0400](0400-location-replies.md)). For each it located the replicas, signed a token and encoded 260
bytes, on the apply thread whenever one block was unreported. A restart under 1,200 opens/s of a 1,000-block file never recovered.

## Options

| Option | Result |
| --- | --- |
| List later blocks without locations or tokens | Rejected from the client's source: its reopen is the same request, so it would never get them |
| Two locations for later blocks | Rejected: a rack's failure takes both |
| Refuse before building a reply, and add placeholders on network threads | Kept |
| Share the located blocks for 250 ms, with one cached encoding for each block | 0.91–1.06 ms an open against 0.91–1.05 ms, and 5.6–6.2 against 9.9–10.9 ms at 10,000 blocks (whole processes). The profile showed three cache misses for each block, and every network thread rebuilt an expired entry. |
| One encoding for the whole list, built by one thread | Kept. Blocks with a replica on the client's host are encoded again and spliced in, so locality stays. |
| A read token as one AES block, not an HMAC | Kept: 92–101 ns against 292–302 ns, and 16 bytes against 44. It helps every open. |

## Result

CPU time of the metadata servers' network, apply and reply threads for each open, with eight opens on each new connection. Two runs
after a warm-up run, on one cluster of each version, on a machine with a load average above 50: the figures are noisy.

| File | Reply in 0.1.0 | Now | CPU in 0.1.0 | Now | The router's CPU on top |
| --- | --- | --- | --- | --- | --- |
| 1,000 blocks, 1,200 opens/s | 259 kB | 231 kB | 0.81–0.84 ms | 0.43 ms | 0.36 ms |
| 10,000 blocks, 120 opens/s | 2.60 MB | 2.32 MB | 8.3–9.0 ms | 3.4–3.6 ms | 3.6–3.7 ms |

The server now costs what the router costs for only forwarding the bytes, so the rest is buffers and sockets. With the router, the
total is little below 0.1.0's. What ended the collapse is that this work stays off the apply thread, together with the fair queues: a
restart of both servers under 1,200 opens/s left no backlog 4 s later, and a burst of 3,200 opens of the large file took 1.8 s, with
another client's slowest call at 52 ms (one run each).

Path lookup was left alone. A stat of seven levels takes 0.7 µs at best when its rows are in the processor's cache; what a large
namespace adds is two dependent cache misses for each level, which no local change removes.
