# Small files, and reads that did not grow with the nodes

## Reads were limited by the client machines

Reads had stayed at 600 to 900 MB/s from 3 to 12 storage nodes, with four client machines. Plain TCP between such machines
gives each client about 130 MB/s with two connections, and each storage machine 250 to 300 MB/s at most, because the traffic
passes through tunnels on their own cores. With twelve client machines, reads grow from about 700 to 1,650 MB/s, as plain
TCP does. The old figures were also sums of drivers that did not run in step; `--drivers` now synchronizes the phases and
divides all bytes by the longest time.

A first round on the new machines is not in the manual's table, because the first system to run pays for touching their
memory. KeelFS, which ran first, wrote 81, 190 and 338 MB/s in it, and HDFS 106, 201 and 310.

## Where a small file's time goes

A file takes three metadata calls with a journal sync each, three connections, three round trips through the pipeline, and one
sync on each member. On an 8-core virtual machine with 32 clients, in milliseconds of CPU for each file:

| | Client | Metadata and journal | Storage nodes |
| --- | --- | --- | --- |
| KeelFS | 1.9 | 1.7 | 3.6 |
| HDFS, with no standby and no journal nodes | 1.9 | 1.1 | 7.1 |

Twice HDFS's rate leaves 1.4 ms for three replicas, and the kernel alone takes 2.1: 58% of the storage profile, of which the
sync is 12 points, sockets about 22, the two renames 6, writes 6 and creating the file 3. The rest is flat. **The target is
missed**: 1.8 to 1.9 with 4 clients, 1.7 to 2.0 on separate machines, and 1.3 to 1.6 once HDFS has had a minute to compile.

## What each change gained alone

Consecutive runs of one build ranged from 295 to 714 files a second as the host's load changed, which hid every gain. So the
variants ran at the same time on one machine, three times, and we compared storage CPU for each file.

| Change | CPU for each file | Verdict |
| --- | --- | --- |
| A new open replica is reported with the next receipt, or after 200 ms | 3% less | Kept |
| No ack thread until a sender streams, and no wait for the peer's close after the last ack | A further 9 to 11% less | Kept. An idle pipeline now notices a dead later member at the client's next heartbeat packet. |
| The optimizing compiler | 15 to 17% less, and 7 to 10% more files | Dropped: 121 to 134 MB resident instead of 84 |

Writing a packet before forwarding it ([0160](0160-reads-and-closes-that-failed.md)) costs speed. In four alternating pairs,
`hflush` went from 4,802–5,233 to 3,649–4,851 a second, and streaming writes from 288–460 to 295–323 MB/s. It stays, because
the other order gave a wrong read.

## Considered and not built

- **Keeping connections between members** would save about 11% of the profile in this benchmark. Among 900 nodes a pair rarely
  meets again, so there it would only hold idle threads.
- **Threads that accept for themselves.** Java serializes `accept` with a lock, so the hand-off would only move.
- **Reporting to the standby late** would hold every `complete` just after a failover.

## A trap

On ext4 without a journal, creating a file skips recently deleted inodes one by one. A run that followed the deletion of an
earlier run's files spent 8% of its storage CPU on creating files instead of 3%. Use `--keep` for long small-file runs.
