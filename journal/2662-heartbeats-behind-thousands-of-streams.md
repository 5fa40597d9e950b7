# Heartbeats behind thousands of streams

## Problem

[2382](2382-thousands-of-streams.md) left pauses of a storage node's heartbeats of up to 4.5 s, from an unknown lock.

## Method

Three storage nodes and the metadata processes shared two cores, and a throwaway client had two others. Its 2,000 streams each wrote and flushed 256 KiB in a loop, for 10 s.
A sampler read the heartbeat threads' state from `/proc` every 20 ms, and `perf record -e sched:sched_switch -g` gave their stacks. With the client on the nodes' cores, no pause exceeded 1 s.

## Causes

| Evidence | Cause | Change |
| --- | --- | --- |
| 3.4 and 4.5 s in `Mutex::lock`, below `SerialHeap::mem_allocate_work` | When eden is full, every thread that allocates queues for the JVM's heap lock, in order of arrival. Each one must then be scheduled among hundreds before it passes the lock on. | From 256 requests, `EarlyCollector` causes the young collection when eden is 80% full, so that no other allocation fails |
| Up to 4.6 s on a Java monitor, whose stack we did not get | By reading: each reply took the monitors of `PeerMonitor` and `TokenClock`, which requests take too, against I12 | Neither is shared any more |
| Runnable for 0.7 s at a nice value of -10; a collection needs 0.8 s to wake all threads | A nice value is only a share, and -10 is worth nine threads | Above 512 data threads, those run at a nice value of 10 |

## Results

| Build | Longest pause in each run, s | Flushes in a run |
| --- | --- | --- |
| Before | 4.6; 10.0; 9.4 | 5,678–5,857 |
| Only the nice value | 3.1; 5.2 | 4,224–4,460 |
| Only the other two changes | 1.1; 5.2; 0.8; 4.6 | 4,094–5,349 |
| All three | 1.0; 0.8; 1.0 | 4,093–4,869 |

No write failed in any run. The saturated nodes complete about a fifth fewer flushes. Collections are more frequent, and the nodes may now yield to other processes; we did not separate the two.

Without the nice value, one long pause was the heap lock again, presumably because the early collection came too late. The other was on a Java monitor, so one more is shared.
We suspect the JDK's list of direct buffers. Three short runs do not show that it never matters with all changes, so the server still waits 5 ms longer for each write before it kills a node.

## Rejected

| Option | Reason |
| --- | --- |
| A real-time priority, which the kernel puts first in a lock's queue | The JVM's and Netty's spin loops could then starve the thread that they wait for |
| A nice value of -20 | It has no effect under the documented `ulimit -e 30` |
| A limit on the threads that handle packets at once | One hung disk would hold the permits of all volumes |

**Wrong guess.** That the nice value was the whole cause. It was only the first that a light load showed.
