# Repairing small blocks within the stated time

## Problem

A fault run repaired 2,600 blocks of at most 64 KiB up to 8 s late ([0082](0082-black-box-runs-on-separate-machines.md)). The
rack rule sent most copies to one node, which ran four at a time. Each took 18 ms: a journal round for the order, a TCP
connection, a handshake, two syncs, the result, and up to 10 ms until the scheduler's next slice. The first response was to
charge each replica 40 ms in the formula. That changed the promise instead of the system, and is undone.

## Changes

| Change | Why |
| --- | --- |
| A node's window is a quarter of a second of its bandwidth, and at most 256 copies | Round trips and syncs overlap. Large blocks still run four at a time. |
| Copies between two nodes share one connection | Opening and closing it cost more than a 4 KiB copy. |
| 64 writer threads | The file system commits concurrent syncs together, so no group commit of our own was needed. |
| A keep-alive each second | A partition now ends a copy in 5 to 10 s, not 30 to 60 s, and a slow disk does not. |
| A source that failed is avoided for 10 s | With the keep-alive, a retry came before the dead source was silent, and chose it again. A simulation caught that. |
| A census can start every 50 ms, and starts when half the candidates are left | The queue ran empty between two 500 ms ticks. |

`bin/keelfs-bench repair --block-size 4096 --bandwidth 100MB`, all processes on one 8-core virtual machine. The changes were
measured together, not one by one.

| Build | `--nodes 5 --blocks 20000` | `--nodes 8 --blocks 12000` | Longest client operation, 5 nodes |
| --- | --- | --- | --- |
| Before, one run | 1,098 copies/s, **25.6 s against 25.2 s stated** | 1,245 copies/s | 0.1 s |
| After | 3,800 to 5,200 copies/s in seven runs on three machines, at most 18.3 s | 3,758 copies/s, one run | 0.3 to 1.1 s |

Clients pay for it on that machine, because the repair now uses all eight cores for 3 s. With 8 and 16 writer threads the rate was
3,800 to 5,400 and clients waited as long, so the 64 gain nothing on a disk that syncs in under a millisecond. They stay for
disks that need 10 ms, which we did not measure.

No finite rate meets the formula for any number of one-byte blocks. The documentation states the measured rate as a limit.

## The rack that never returns

`late-rack --never-returns` copies 146,327 blocks of up to 4 KiB between 855 nodes, against a stated 57.4 s. The loss is
declared after about 42 s, which is the timeout, the server's start and the one-second check. The bandwidth needs 5.9 s more.
The rest was processor time, much of it for a connection per copy.

| Build, each added to the row above | 8 cores | 32 cores |
| --- | --- | --- |
| Before | 64.0 s | 55.4 and 58.2 s |
| The changes above, and a source's consecutive copies go to one target | 56.2 s | |
| Slices 0.1 ms apart while no node is busy; waiting for bandwidth before the request | 55.9, 58.4 and 59.2 s: no gain | |
| Each source is paired with four targets for 2 s, and idle connections linger | 54.1, 57.1 and 57.2 s | 50.5, 49.6, 49.4 and 51.0 s |

Runs of consecutive copies broke at every rack conflict, and still opened about 60,000 connections; pairing opens about half as
many. On 8 cores the 900 nodes leave no idle time, and their compilers alone took 17 s of processor time in a profile, so
there the margin stays thin. The scenario now fails on a miss. It used to print it only.

## The apply thread

A temporary probe logged every task above 0.7 ms of processor time during `late-rack`, on 8 cores.

| Task | Before | After |
| --- | --- | --- |
| The check of all 10,800 volumes, every second | 3.0 ms, at most 15 ms | Slices of 128 nodes, about 1 ms while interpreted; 2 to 5 ms once for an absence or a loss |
| A slice of the repair queue | Up to 128 blocks of each urgency; not measured | Ends after a third of a millisecond. Eight slices of a run exceeded 0.7 ms, the longest with 6.8 ms. |
| Connecting, writing to and closing order connections | On the apply thread; closing 900 took 60 ms | On their own loop |

A status call still takes about 6 ms at 900 nodes, because it describes every node.
