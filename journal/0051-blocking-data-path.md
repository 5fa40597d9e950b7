# A blocking data path, one thread per connection

## Problem

Streams must be as fast as HDFS's with less CPU per byte, and small files twice as fast, in a 90 MB process.

## Design

Everything else in KeelFS runs on event loops. The data path does not: disk calls block, so an event loop would hand each
packet to a worker and back. Virtual threads gain nothing where every step is a blocking file call. A node of the reference
cluster has about ten writers, so platform threads are cheap. The price is that the simulator drives `ReplicaStore`
directly, and the socket code needs tests with real sockets.

A member forwards a packet before it stores it, so all members write and sync at once. Every member verifies checksums. Ack
timeouts grow with the number of members downstream, so the member just before a silent one reports it, and they count
watchdog ticks, so a paused node does not blame its neighbour.

## What each change gained alone

`keelfs-bench stream` with 2 clients, three runs each in turn. Write and read variants shared a run, since they do not
affect each other. "Quiet" is an 8-core virtual machine; "busy" is a 32-core machine with other load.

| Variant | Quiet | Busy | Verdict |
| --- | --- | --- | --- |
| Default: write, MB/s | 247–322 | 428–609 | |
| Without `sync_file_range` every 4 MiB | 207–239 | 317–369 | Kept |
| One ack write per packet instead of per batch of up to 16 | 286–288; the same CPU | 618–669; up to 25% more CPU | No clear gain in speed. Kept, because the batch also shares a sync. |
| Default: read with 256 KiB packets, MB/s | 3,873–4,434 | 3,858–3,918 | |
| 64 KiB packets, as in HDFS | 2,886–3,588; 20% more CPU | 2,488–4,121 | |
| 512 KiB packets | 3,201–4,769 | 2,596–4,676 | Not better, and clients buffer more |
| With the optimizing compiler | Write 289–307, read 4,498–4,845 | | Reads gain about 10%, for 20 to 30 MB of memory |

| Small files a second, 32 clients, quiet | With spare files | Without |
| --- | --- | --- |
| ext4 without a journal | 337–360 | 314–331 |
| ext4 with a journal, on a loop device | 270–316 | 259–297 |

We expected much more from spare files, since they cut the disk time of one replica from 1.5 to 0.5 ms
([0050](0050-one-file-per-replica.md)). But a file takes 20 ms here even with one client, and it also waits for three
journal commits, two client threads and three connections. With one client the gain is lost in the noise. Small files end
at about 1.6 times HDFS's rate, with a third of its storage CPU: the target of 2 is missed.

## Tried or considered, and dropped

- **Aligned writes.** Clients send 63 KiB packets. Writing aligned 64 KiB pieces costs the kernel 0.31 s/GiB instead of 0.58,
  presumably through larger folios; preallocation alone gives 0.55. But a node cannot tell which packet ends a flush, so it
  must write each before acknowledging it, and could realign only when it is already behind.
- **Reusing connections between members.** With 900 nodes and random placement, a pair rarely meets again in time.
- **Write CPU figures are mostly the hypervisor's.** The same write costs 5 s/GB on the busy machine and 16 s/GB on a new
  virtual machine, probably for the first touch of page cache memory. Only runs on one machine are comparable.

## Bugs that only real clients and faults found

- **rclone hung for ever at length 0.** Its client reads five bytes before it decodes a message's length, and our shortest
  response had three. HDFS always sends an empty `firstBadLink`, which makes five.
- **A hung first member failed the flush instead of being replaced.** The generated client configuration had equal read and
  write timeouts, and Hadoop also uses the write timeout for the whole wait for acks. It is now 30 s longer. Our first test
  had paused only the last member, which its neighbour times out.
- **A pipeline transfer replaced a finalized replica of the same stamp with an open one**, when a repair copy and an append
  chose the same node. The fault test on separate machines saw a counted replica vanish without an order. An equal replica
  is now resumed in place, and any other refuses the transfer.
