# Findings of the last checks

## Corrupt bytes through the Go client

The black-box check flipped a bit in one of three replicas, and rclone returned the file with that bit and no error. The Go client
verifies checksums, but drops the error if the same read also returned bytes. Storage nodes sent data with `sendfile` and left
verification to the client, as HDFS does. No earlier check had both a Go reader and corrupt replicas.

| Option | Result |
| --- | --- |
| Verify on the node for every client | Not tried: it would add a copy and a CRC to reads whose clients verify correctly |
| Verify each packet before sending it, for client names that start with `go-hdfs-` | Chosen. The node marks the replica corrupt and closes the connection, and the client continues on another node. |

`DirectoryCopyIT` corrupts two replicas of each of 12 blocks. Without the change rclone's copy differed at byte 391,808. The cost to
Go reads is not measured.

That fix was too narrow. The next run, with 2,000 corrupt replicas, had two wrong Rust reads: hdfs-native rejects the corrupt packet, but
then takes the same connection's next packet in its place. Nodes now verify for every client whose name is not Java's. hdfs-native also fails
a read whose stream breaks, so for it the whole range is verified before the response, and a refusal sends it to the next node. That
delays its first byte by one read of the range; the cost is not measured. Without it, the Rust case of the same test ended in a panic.

## A node that refused all of its volumes

Simulator seed 48357502 at 1003da5, one of 120,000. A save of a new epoch timed out on both volumes, but reached them. A returning volume
is refused if it has seen a later epoch than the node has *saved*, and the node had no volume left to save it on. The node fences by
the epoch from the moment it starts the save, so a volume is now compared with the last attempted save.

## A test that hung on two cores

`BlockTableTest` gave the replica map 1 MiB. On two cores its report threads run one after another, so each block's record passes through
every size class, which takes up to 1.1 MiB. The first guess was a lost unlock in the lock-free map. A heap dump showed the exception for
exhausted memory instead, thrown while a slot was locked. A server halts on that exception; the test's other threads spun. The test now
has 2 MiB, with the same threads and assertions.

## A test whose fault had two forms

`DataTransferServerTest` closed a pipeline's second member to break its connection. On two cores that member once sent an error ack
between the shutdown of its input and of its output, and the first member rightly passed it on. The test now uses a member that only
closes the connection, with the same assertions.

## Open: `BlackBoxIT` fails on two cores

One run of e0f9de0 on two hardware threads of a busy machine had 58 findings, all about availability. None is fixed, and the test is unchanged.

| Count | Finding | Likely cause |
| --- | --- | --- |
| 55 | Go calls got "connection refused" after every node had been killed | The recorded fault ends when the processes are launched, but 13 JVMs starting at once took the routers about 19 s from the kill |
| 2 | A Java read of an open file could not obtain the block's length, in the run's first seconds | All three cold storage nodes exceeded the new `client.data-timeout` of 1.5 s. If so, it is a real cost of that default. |
| 1 | A stat ended after a waiting change of its connection | Not traced |

## A returned volume taken for lost

Finding L of [0480](0480-black-box-check-with-three-clients.md), simulator seed 49245514 at 4dd5300. Two members had lost power, and the third answered a fence
while its volume was timed out. When that volume returned, its node became accounted for, and lease recovery read the old answer as a journaled loss.
It closed the block at 893 of 1,436 flushed bytes. Such an answer now counts only if the node was accounted for before the fence was sent;
otherwise the next fence decides. That seed and 2,000 others pass. The change has no test of its own, and came after the last run on separate machines.
