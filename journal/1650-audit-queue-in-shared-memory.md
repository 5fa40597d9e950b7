# The audit queue is in shared memory

**Problem.** Entries waited on the heap for the writer thread, so `kill -9` lost the last 20 ms, and everything that waited for a slow disk.
With 8 writers, four kills, and a fifth while the audit disk was frozen (`fsfreeze`), a4c0e4ef lacked 50,559 of 144,342 acknowledged changes.

| Option | Outcome |
| --- | --- |
| A mapped file in the server's directory | Not built. After writeback, the next store to a page faults into the file system, which waits for a frozen disk, or raises SIGBUS on a full copy-on-write one. A thread that faults in compiled code also blocks every safepoint. |
| Hold each reply until the writer thread has called `write`, with a timeout | Not built. It adds a thread switch and a system call to each change, and loses entries exactly when the disk is bad. |
| A ring buffer in `/dev/shm`, with every page written in advance | Chosen. No store waits or fails. The same run lacked 0 of 92,107, and had one line twice. |

The two totals are no speed comparison: other clusters ran on the same cores.

**Cost.** Three alternating runs of 100,000 entries a second, on a loaded machine:

| | Before | After |
| --- | --- | --- |
| Time that an audited call adds to its reply, median | 100, 105, 107 ns | 263, 271, 269 ns |
| The same, 90th percentile of batches | 165, 170, 160 ns | 363, 370, 334 ns |
| Creating the service in a cold JVM, with a new queue | 145, 151, 180 ms | 185, 179, 216 ms |

A restart after a kill reuses the file. On a cluster, 14 s of `mkdirs` made 78, 118 and 96 thousand calls without the log and 87, 94 and 89
thousand with it, which that machine's noise does not resolve. The queue has 16 MiB, about 140,000 entries, half of what the heap held:
two servers must fit into a container's default 64 MB.

**Limits.** A reboot, or a container with a new `/dev/shm`, loses the queue. The log was never synced, so a power loss could always drop lines.
A kill between a write and the queue's update repeats one batch.

**Not tested.** Another account's directory in `/dev/shm` (only a symbolic link), contention with `audit.reads`, and the effect on a full-scale restart.
