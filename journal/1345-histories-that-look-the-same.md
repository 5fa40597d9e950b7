# Open bugs whose histories look the same to the server

A developer (a model) went through these again, with the source of Hadoop 3.3.6's hedging provider, its trunk's `DFSInputStream`, colinmarc/hdfs 2.3 and rclone. The facts about deltalake are those of
the linked entries. In each row both histories send the same calls, and need different answers.

| Bug | One history | The other | Earlier attempts |
| --- | --- | --- | --- |
| A hedged call runs twice | Hadoop 3.3's provider retries a `rename`. Its handler is no `RpcInvocationHandler`, so the retry gets a new call id and retry count 0. | Another file system of that JVM, with the same client id, makes an equal `rename` | [0930](0930-hedged-retries-and-failovers.md) refused both, which failed healthy clients |
| An evicted call runs twice | A repeat from a client that the bounded tables have forgotten | The call of a new client, whose first attempt was lost or is this one | [0931](0931-evicted-marks.md) never forgot, which would fail most new clients |
| rclone or deltalake mixes two files | A read resumes in `Object.Open`, or continues a file object, with a status and a request for locations | A new read of the path, which must get the new file | [0782](0782-go-and-rust-read-replacement-with-old-length.md), [0791](0791-rust-after-a-reconnect.md) |
| A short prefetch mixes two files after a failover | An old stream asks for a later range by path, offset and length. `fetchBlockAt` compares nothing. | A stream that the JVM has since opened on the new file asks for it | [0935](0935-streams-with-a-short-prefetch.md) refused both, which failed 13 of 48 reads of unchanged files |
| A prefix of 640 MiB lists every block (K10) | `getFileBlockLocations` or `getFileChecksum` of that prefix | The open of a stream with Hadoop's defaults, which would get the previous row's bug from an exact range | [0784](0784-ranges-of-640-mib.md) |
| A fenced Go 2.3 stream writes | It asks for its first block with the path and the client's name | That client's next stream to the path does | [0631](0631-fenced-stream-without-block.md), [0972](0972-limits-that-clients-impose.md) |

The pool id of [1340](1340-truncate-marker.md) does not help the fourth row: a stream never sends it to a metadata server, and sends a storage node only that of the block that it reads.

## The retry of `addBlock` or Go's `append`

This one is not of that kind. The server recognizes the retry and does not run it again, but has lost the pipeline of the first result with the block. Storing pipelines in the retry cache is possible, and
was not built. It needs a table that earlier builds of version 3 refuse. It would also hand Go 2.3 a stream whose next call, by path, can reach the path's next file
([1194](1194-retry-of-an-append-to-a-deleted-file.md)). In every case the writer has lost its file, so it would get an error at its next call instead.
