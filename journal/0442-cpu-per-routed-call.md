# Processor time of a routed call

## Problem

The target is 20 µs for each call on the active server's machine, router included. We expected the router to pay for itself, because
the server reads and writes many calls with one system call. That was wrong.

## Measurements

`keelfs-bench throughput --blocks 1000000 --nodes 90 --hadoop-clients 20 --no-search --rate 110000 --also-at 40000,240000 --warm-up 10
--set rpc.threads=N`, on an idle 32-core AMD EPYC, three alternating runs. The newer build has other changes too, such as fair queues, an
audit log and a journal thread. The dataset's 1,000-block files make these figures higher than older ones.

| Build | µs at 40,000 calls/s | at 116,000 | at 240,000 | p99 in ms at 40,000 | at 116,000 | at 240,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0, 6 threads | 98–102 | 54–57 | 32–33 | 3.8–17.6 | 7.6–12.6 | 105–285 |
| Router, 6 threads | 166–169 | 87 | 51–52 | 3.3–3.5 | 6.0–7.2 | 112–179 |
| Router, 3 threads | 125–129 | 59–60 | saturated below 197,000 | 3.7–4.2 | 9.3–13.5 | |

A profile at 42,000 calls/s with 4 threads (async-profiler, shared machine) gave the router 37% of the samples:

| Process | Share of its samples |
| --- | --- |
| Router | `sendto` 41%, which on loopback includes delivery and waking the receiver; `recvfrom` 10%; `epoll` 9%; handling responses 10%, and requests 6% |
| Server, by thread | RPC 47%, journal 23%, apply 11%, reports 8%, replies 6% |
| Server, by function | `epoll` 15%, `sendto` 11%, computing queries 12%, changes 6%, encoding responses 5% |

The cost of a call falls threefold as the rate rises sixfold, so most of it is not work for the call. Each call wakes a chain of
threads, and journal rounds run back to back for a few calls each.

## Options

Fewer threads batch more, but saturate earlier. Instead, a router thread with many active clients now polls its sockets at a fixed
interval, and all threads at the same instants. One run each at 42,000 calls/s, with 100,000 blocks and 6 threads, on a machine whose
load rose from 29 to 81 meanwhile. Contention batches calls too, so the gain may be overstated, and the latencies say nothing.

| Interval | µs for each call, server and router |
| --- | --- |
| None | 134 |
| 0.5 ms, chosen | 87 |
| 1 ms | 81 |

The target is missed. The remaining candidates are fewer thread handoffs in a confirmation round, and io_uring for the router's sends.
