# Secure mode at full scale

## Question

Secure mode has targets of its own: outages within 10% of simple authentication with the KDC stopped, 40,000 operations a second with privacy, and streaming at 70%.
None was ever shown, because `outage` could not log in and the development machine is saturated ([2000](2000-sasl-in-the-router.md)). Do they hold with 95 million blocks,
900 nodes and 3,000 clients? That takes one otherwise idle machine of 32 cores.

## Method

Commit fb525d47 on a virtual machine with 32 AMD EPYC processors and 64 GiB, which all processes share. **The host withheld 1 to 12 of those processors,** and the figures follow that as much as the mode.
The runs of each table alternated. `outage` now gives all clients one ticket cache, and stops the KDC during each fault.

**The full scale has no figure.** The one run at 95 million blocks and 40,000 operations a second was overloaded before its first fault (median call 2.2 s), and then filled the machine's 24 GB disk.
At 10 million blocks that rate still had a median of 70–190 ms. The Hadoop clients and synthetic nodes took 11 cores, and the routers 4.7. So the outages ran at half the rate, and a ninth of the blocks.

## Calls

`keelfs-bench throughput --no-search --blocks 10000000 --server-cores 0 --warm-up 30 --set security.mode=MODE`: 42,000 calls a second from 3,000 light clients, with privacy.

| | p99, ms | Cores withheld | µs of CPU for each call |
| --- | --- | --- | --- |
| `simple` | 7.5, 11.8, 7.2 | 3.6, 6.5, 4.6 | 171–172 |
| `secure`, first with a profiler and a warm-up of 50 s | 9.7; 185, 135, 13.5 | 1.0; 6.0, 6.2, 2.7 | 234; 212–228 |
| `secure` with commit a6ae8ae5 (**rejected**) | 4,006, 42, 30 | 12.3, 6.9, 3.6 | 207–229 |

The rate is served, for 40–55 µs more a call. In the router's Java profile, 73% is the JDK's Kerberos code, and half of that derives the same keys again for each message.
It also draws each message's confounder under one lock, for which the router's threads waited 15 s in 8 s, up to 144 ms at a time.

The trial gave that code 64 generators, and put the JDK's cipher provider first. It saved no measurable processor time. Its tail was shorter in one pair and longer in two, so it does not justify
a security provider of our own. Keeping the derived keys would mean writing Kerberos's message protection, or calling MIT's library.

## Outages

`keelfs-bench outage --blocks 10000000 --rate 20000 --server-cores 0 --warm-up 25 --interval 8 --client generated --fault cold-restart,planned,kill,pause --set security.mode=MODE`, with 900 nodes and 3,000 clients.
No run had a failed operation, a wrong answer or a needless order, so neither a failover nor a restart needed the KDC. Cells are the longest operation in seconds.

| | `secure` | `simple` |
| --- | --- | --- |
| Core-seconds withheld | 1,361, 303, 1,060 | 518, 1,158, 402 |
| Median call before the first fault, ms | 98, 3.2, 1,193 | 2.0, 12, 1.7 |
| `cold-restart` | 9.9, 6.2, **27.8** | 4.2, 9.5, 5.4 |
| Its JVM's start; half of the nodes reconnected; first write | 1.3, 1.1, 1.4; 3.5, 2.7, 4.0; 4.8, 3.6, 6.6 | 0.5, 1.1, 0.6; 1.4, 3.0, 1.8; 2.6, 5.4, 3.4 |
| `planned` | 0.39, 0.14, 1.04 | 0.10, 0.17, 0.09 |
| `kill` | 0.22, 0.25, 0.68 | 0.06, 0.11, 0.12 |
| `pause` | 1.14, 0.56, 1.11 | 0.45, 0.42, 0.41 |

**The target of 10% is missed.** The quietest secure run lost less time to the host than any simple one, and was still slower than the two quiet ones in every row. Its JVM started 0.5 s later, and its nodes reconnected 1 s later.
The likely cause is that the cache is trained without TLS; that was not traced. The third secure run already had a backlog when its fault began.

## Streams

`keelfs-bench stream --file-mib 256 --set security.mode=MODE`, with four Java clients.

| | `secure` | `simple` | Ratio of the medians (target 0.7) |
| --- | --- | --- | --- |
| Writes, MB/s | 131, 270, 251 | 271, 282, 265 | 0.93 |
| Reads from the page cache, MB/s | 3,989, 4,316, 4,399 | 9,519, 9,935, 9,480 | **0.45** |
| Positional reads a second | 8,788, 11,895, 10,432 | 13,562, 16,162, 11,775 | 0.77 |
| Small files a second | 202, 245, 212 | 261, 391, 268 | 0.79 |
| Storage nodes' CPU seconds for each GB written; read | 12.3–13.6; 0.86–0.94 | 9.8–11.1; 0.39–0.40 | |

Reads miss the target on loopback, where each client still gets 1 GB/s.
