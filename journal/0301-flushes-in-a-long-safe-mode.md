# Flushes in a long safe mode

## Problem

In a restore drill under load, four `hflush`, `hsync` and `close` calls failed after 55 s of safe mode, with "No ack received".
Each was waiting for a new block. The client retries `addBlock` for ten minutes, but `dfs.datanode.socket.write.timeout` also
limits the whole wait for acknowledgements, and we had cut it from Hadoop's 8 minutes to 40 s, plus 5 s for each node.

## Options

The same timeout ends a send that is blocked on a hung node, so one value serves both cases.

| Value | A safe mode of 1 to 10 minutes | A blocked send |
| --- | --- | --- |
| 40 s | Flushes and closes fail | `write` stalls for 55 s |
| 10 minutes (chosen) | They wait | `write` stalls for 10 minutes, about as in HDFS |

A failed close ends a pipeline's job, and a stall only delays it. A send also blocks only where `net.core.wmem_max` is below the
4 MiB that docs/clients.md asks for ([0160](0160-reads-and-closes-that-failed.md)). An operator who cannot raise that can set
`client.recovery-timeout` to the former 30 s.

On separate machines ([0320](0320-black-box-check-of-the-runbooks.md)), 8 calls then waited out 102 s of safe mode. A 30 MB write
with a hung first member took 26 s with the 4 MiB buffer. With a limit of 208 KiB it was still stalled after 100 s, when the node was resumed;
the full 10 minutes follow from the client's source.
