# Reads and closes that failed, and two leaks

## Reads of files that were being changed

A rolling restart failed 5 of 96,000 calls: reads that ended with "Blocklist has changed" or "Cannot obtain block length".
We first looked for the cause in the restart. It is the delete: a reader has a file's locations, the file is overwritten or
truncated, and its replicas are in the trash a moment later. The restart only widens the window, because Hadoop's client
retries the connection to a stopped member every second when it asks for an open block's length. There was a worse outcome
too: if every member answers "not found" for an open block with no recorded length, the client takes it as empty.

| Option | Verdict |
| --- | --- |
| No connection retries in the client configuration | Narrows the window only, affects every Hadoop RPC of the client, and fails reads during a short outage of all members |
| Delay every delete order | Holds space and a queue on the server, and any delay is too short for some stream |
| Serve recently deleted replicas from the trash (chosen) | The files are there anyway. A node remembers 4,096 of them. |

P4 allows it: the reader needs a token from before the change, a block id is never reused, and a replica older than the
requested stamp is still refused. Corrupt replicas and open ones that were restarted are not remembered, and copies and
pipeline transfers never use one. `RollingRestartIT` now runs the black-box workload, and allows no failed call.

A black-box run found a second cause. A new block's pipeline met the stopping node and was abandoned; two members told a
reader "not found", the third was down, and Hadoop accepts "not found" only from all. A member without a replica now answers
0 if the block has no recorded length. That is right because a block's first flush records its length before it returns.

A truncate inside a block failed if two of three holders were down for a second. It is now retriable until enough respond.

## A restarted member could shorten a flushed file

Found by reading. A restarted member refuses a client's first question about an open block's length and answers its second,
assuming that no better member is left. But if another member answered the first time, the "second" question is that client's
next open, and it got a length that can lack flushed bytes after one power loss. A time window cannot tell a retry from a
reader that polls. A member that restarted while the block was open has a younger process than every member that did not, so
heartbeats now carry the uptime, and the server lists the oldest process first. Open blocks lose read locality.

## A fenced member forwarded packets

A black-box run had one wrong read in 159,000. Lease recovery fenced the middle member while the other two were paused, and
closed the file. The old writer sent more; the fenced member forwarded it and only then refused it; and the last member, whose
fence was still queued, showed those bytes to a reader that had opened the file earlier. Checking the fence before forwarding
leaves a race between the check and the write. A member now writes a packet to its file before it forwards it, and syncs after,
so every visible byte is on every member, and the syncs still overlap. This replaces the order in [0051](0051-blocking-data-path.md).

## A close that is blocked on a hung first member

Hadoop's client uses one timeout for a blocked socket write and for a whole flush or close. If its sender is blocked in a
write, it notices the hung member only when the close times out as well, so no value of that timeout helps. The earlier test
wrote 20 KB, which never blocks. With 5 MB it failed with "No ack received after 47s".

- **The process or machine hangs.** Nothing on the server can act. The generated configuration now asks for a send buffer that
  holds the client's whole window of 5.2 MB, so that it waits for acks, which time out 30 s earlier. This needs
  `net.core.wmem_max` of 4 MiB on the client; with less, a close with more unsent bytes than the buffer still fails, and loses
  nothing that was saved. A smaller window instead would have to be about 5 packets.
- **Only the disk hangs.** The member resets the connection when storing a packet takes longer than a member before it would
  wait. That works with any client configuration. A shutdown is not enough: it does not end the peer's blocked write.

## Duplicate replica files

A move to the trash is not synced, so a power loss can leave two files of one block, and the unlisted one stayed until the
listed one was gone and the node had restarted. The node cannot decide alone: the higher stamp may never have been committed.
It now trashes the duplicate when an active server has accepted the listed replica and that one verifies, or together with
the listed one. The simulator had excused such files from its final check; it no longer does.

## Spare files

A refill that failed half-way abandoned its files, once for each attempt. Deleting them can fail for the same reason, so the
next refill reuses their names instead. A fixed set of names would be simpler, but is unsafe: until the directory is synced,
an adopted file's old name can still be the one that holds the replica.
