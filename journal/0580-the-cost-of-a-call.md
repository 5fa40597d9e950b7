# The cost of a call

## Problem

A routed call cost 114 µs of CPU at 42,000 calls/s and 49 µs at saturation, against a target of 20 ([0442](0442-cpu-per-routed-call.md)). We expected
thread handoffs, copies and Netty's buffering to be most of the difference. Only the handoffs mattered, by 6%.

## Profile

32b373b, 2 million blocks, 8 processors for the active and the routers, one run. Times are from each thread's `schedstat`, and shares from
async-profiler's `cpu-clock`. The machine has no hardware counters.

| Threads | µs a call at 42,000 calls/s | At 120,000 | Where the time goes |
| --- | --- | --- | --- |
| Router | 33 | 22 | At 120,000: the kernel 63%, in sends (40% of the router), `recv` (17%) and `epoll` (5%) |
| RPC | 32 | 21 | At 120,000: path lookup 21%, encoding 16%, locating blocks 11%, sending responses 10%, reading the link 9%, listing 3% |
| Journal client | 16 | 5 | At 42,000: sends 42%, `epoll` 17%; 4,800 wake-ups a second |
| Apply | 9 | 4 | At 120,000: changes 68% |
| Reply and reports | 9 | 5 | The report threads spend half of their time in `epoll` at 42,000 |
| Whole processes | 105 | 62 | |

After the changes below the shares are about the same, except that the reply thread takes under 2 µs.

The Java code's samples lie on first accesses to a connection's objects and to table rows. Removing the code at such a place moved the samples to the next
access, so we read them as cache and TLB misses.

## Floor

The router's kernel time is 14 µs a call. Of that, 5 µs is the receive path of its peers, which loopback charges to the sender. Path lookup, locating and
encoding take 10 µs, and applying changes 3 µs. So with free routing, scheduling and journal rounds, **a call would still cost 27 µs on the test machine**.

The generator, the synthetic nodes, the journal nodes and the standby take another 60 µs a call at 120,000 calls/s. The generator's five threads are then
running or runnable all the time, so the tail at high rates is the load's as much as the server's. At these costs, 250,000 calls/s need 30 fully busy processors.

## Changes

A temporary switch turned one change off or on in each step of one run: 60,000 calls/s, 1 million blocks, 7 server processors, eight steps of 1 s each.
The p99 varied from 10 to 91 ms, and no variant stood out.

| Variant | µs a call: median (range) | Decision |
| --- | --- | --- |
| 1cb2be2 | 74.0 (68.7–76.7) | |
| Without `ResultBatcher`, which submits a network thread's results together and returns them with one wake-up, bypassing the reply thread | 79.0 (74.6–81.6) | Kept |
| Without the router's send straight from the link's buffer to the client's socket | 74.2 (71.5–82.1) | Removed in d8d82ee |
| Without the server's bypass of the session's outbound buffer, and its heap arrays for requests | 74.1 (67.4–78.3) | Removed in d8d82ee |
| Reno instead of this kernel's BBR on the link, in case pacing delayed batches | 75.4 (73.6–78.4) | Not kept |
| One journal round with records in flight instead of three | 75.0 (69.4–78.9) | Not kept |

Single steps of 10 s at 42,000 calls/s, against 100–102 µs:

| Attempt | Result | Why it was not kept |
| --- | --- | --- |
| The router polls every 1 ms instead of 0.5 ms | 91 µs | The median latency rose from 2.3 to 3.3 ms. |
| Records wait for the confirmation round in flight | 96 µs | The journal client's own time did not fall, so this is noise. |
| A standby that has caught up reads every 4 ms | 0.6 cores instead of 0.8 on the standby | It can delay an election by as much, and saves the active nothing. |

Three small changes were not measured by themselves. `NodeLocation` holds its encoding, whose lookup had 5.6% of the RPC threads' samples. A call holds its
prepared response and its index among the pending calls, whose hash tables had 3%. Method headers are found without hashing their bytes.

Not tried: prefetching the rows of a whole batch of paths, which could save at most 4 µs, and io_uring, which would leave TCP's own work.

## Results

Three runs each, alternating, of d8d82ee's product code, 1304c9b and HDFS 3.5.0. The dataset has 2 million blocks and 900 nodes, with 3,000 light
clients on the generated configuration. All processes ran on 16 of a virtual machine's 32 AMD EPYC processors, while builds and tests loaded the other 16
and the same disk. No run had a failed operation, a wrong answer, an election or a needless order.

```sh
bin/keelfs-bench throughput --blocks 2000000 --no-search --warm-up 20 --also-at 60000,80000,250000 --ingest-at 10000,20000,100000
bin/keelfs-bench throughput --blocks 2000000 --no-search --warm-up 30 --system hdfs --rate 19000 --also-at 25000,60000 --ingest-at 7000,10000,30000
bin/keelfs-bench throughput --blocks 2000000 --no-search --warm-up 15 --disturb --block-size 262144 --server-cores 6
```

With 8 processors for the active server and the routers, and 8 for the rest. CPU is that of the active and the routers, for each call.

| | d8d82ee | 1304c9b | HDFS |
| --- | --- | --- | --- |
| `production` saturated, calls/s | 125,000–159,000 | 150,000–172,000 | 24,000–29,000 |
| CPU, saturated | 45–54 µs | 26–30 µs | 120–153 µs |
| CPU at 42,000 calls/s | 94–98 µs | 77–81 µs | |
| p99 at 20,000 and 25,000 | | | 5.7–8.2 and 7.4–34 ms |
| p99 at 42,000, the first step | 18–61 ms | 5.6–7.6 ms | |
| p99 at 60,000 | 31–112 ms | 27–139 ms | |
| p99 at 80,000 | 59–243 ms | 72–112 ms | |
| `ingest` completed, of 100,000 calls/s (HDFS: 30,000) | 92,000–99,000 | 94,000–99,000 | 15,000–18,000 |
| CPU at that rate | 63–69 µs | 48–51 µs | 170–210 µs |
| p99 at 7,000 | | | 7.4–9.4 ms |
| p99 at 10,000 | 4.0–5.9 ms | 3.2–6.7 ms | 7.8–11 ms |
| p99 at 20,000 | 9.4–22 ms | 7.3–9.9 ms | |

At 40,000 operations a second, with 6 processors for the active server and the routers, and 10 for the rest. Each cell is the p99 and the p99.9 in ms.

| During | d8d82ee | 1304c9b |
| --- | --- | --- |
| No disturbance | 6.2–69; 9–298 | 37–49; 44–65 |
| The standby's checkpoint | 6.1–11; 8–32 | 24–47; 28–56 |
| A requested checkpoint | 9.8–17; 13–22 | 19–47; 25–61 |
| A journal node's loss | 7.4–8.7; 12–16 | 48–61; 59–76 |
| A large delete | 7.6–9.2; 12–16 | 21–56; 27–71 |
| A repair | 23–39; 52–101 | 124–345; 190–446 |

**Every target is missed** except the p99.9 during a journal node's loss and a large delete. The order of the two versions' tails at 42,000 calls/s
reverses between the two layouts, which also differ in block size, so neither table shows a general gain or loss in latency. The cause was not traced.
The highest rate with p99 ≤ 10 ms was not searched for. Full scale, 32 processors and disturbances of HDFS were not measured.
