# Rust clients and failing storage nodes

## Problem

The worst cell of the outage matrix was `storage-pause`, in which Rust writes failed. A Rust read also failed when its node restarted
(finding I of [0480](0480-black-box-check-with-three-clients.md)). deltalake 1.5.0 contains hdfs-native 0.12.4, which unlike 0.16 has no
timeout on data connections.

## Writes

The client recovers from any answer to a setup, even a refusal, and from any later error. It fails if the first member gives no answer. So
each block whose first member was the hung node failed at the kill, and such blocks were placed until its heartbeat was overdue.

| Option | Verdict |
| --- | --- |
| Keep the listening socket across the kill, and refuse the queued setups | Not built. It needs socket activation or a second process, and does nothing for a dead machine. |
| Answer a new block's setup before running it | Not built. It only shortens the last milliseconds, and the client would parse a later refusal as an ack. |
| Probe the first member before `addBlock` returns, and rotate the pipeline | Chosen. It covers hung, killed and dead nodes, for one connection and round trip per block. |
| The same for Java | Not built. Java repeats a setup, and the peak load has over 1,000 new blocks a second. |

In four runs of `outage --fault storage-pause` the longest Rust operation took 1.9 to 2.4 s, and none failed. On HDFS 3.5.0, 17 of 95 had
not ended after 30 s (one run). A node that hangs between the probe and its answer to the setup still fails that write.

## Reads

The task that reads packets does not end at an error, and all of a block's connections share one channel. After a broken connection it
fills the channel with errors, and each one makes the client give up another location. A task does end at an empty packet. So the node
sends a packet whose header cannot be decoded, which is exactly one error, and then an empty packet. A wrong checksum would do the same,
but would hand data to a client that does not verify.

With a reader slowed by competing processes and nine planned restarts, 3 of 9 reads of 256 MiB failed before the change. None of 9 failed
after it, with five such continuations. A first trial without the slowdown showed nothing: no restart met a read in progress.

A corrupt packet ends the read in the same way, so the node no longer verifies the whole range before the first byte.

| Node CPU, s/GB; three runs each | 32b373b | Now | No verification |
| --- | --- | --- | --- |
| Rust | 1.57–1.75 | 1.00–1.16 | 0.47–0.58 |
| Go | 1.03–1.33 | 1.08–1.18 | 0.52–0.68 |

Reusing the scan buffer gained nothing measurable for Go. One cached Go stream stays about a third slower than without verification, at
596–664 MB/s, because one thread reads, verifies and sends in turn. Sending from the verified buffer was not tried.
