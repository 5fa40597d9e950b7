# Rolling restarts and long-lived writers

## Problem

A rolling restart of nine nodes failed 30 of 30 streams at replication 2, and up to 5 of 30 at replication 3. Hadoop's client has three
limits: at replication 2 it replaces no member, an idle stream fails at its sixth recovery, and a stream excludes each lost member for good.

## Options

| Option | Result |
| --- | --- |
| Generate `policy=ALWAYS` and more retries | Kept, but does nothing for Hadoop's defaults |
| Always send the restart ack | It lifts all three limits. But the client sleeps 4 s for a member on its own machine, which is every member on loopback. |
| Send it unless the member is local, and even then if it is the only one or the stream has sent nothing since its last recovery | Chosen. The first member decides, since it alone sees the client's address. |
| Offer a stream its earlier members again when no other node is left | Kept, for small clusters and for SIGKILL |

Rust and Go fail a block that is allocated on a node that has just exited. So a node first reports that it is stopping, and waits 0.3 to
1.1 s for the writes that were already sent to it.

## Result

`StorageRestartIT`: 12 of 12 streams survive, idle and active, at replication 1 to 3, with both configurations. One noisy run of
`keelfs-bench outage --fault storage-restart`, with about 1,840 operations for each client: the longest took 0.14 to 0.27 s for Java 3.5,
Java 3.3 and Rust, with no failure. Go had 9 failures; the one that we read was a broken pipe in an upload.

With Hadoop's defaults, a stream at replication 2 ends up on one node, as on HDFS, and fails if that node takes more than 30 s to return.
