# A small S3 upload takes two calls instead of five

## Problem

Small uploads reached 0.4 to 0.7 of SeaweedFS's rate ([2443](2443-s3-acceptance-and-speed.md)). A wall-clock profile of the gateway's request thread, for 4 KiB and one client, gave these steps in a row:

| Step | Waits for | ms of 19.5 | Now |
| --- | --- | --- | --- |
| Check the upload | A journal round | 1.3 | `stageObject` |
| `create` | A journal sync | 2.7 | The same call and sync |
| `addBlock`, and the pipeline | A journal sync; two syncs of the replica, and its rename, on three nodes | 10.5 | `addBlock` is in that call too |
| `complete` | Block reports, and a journal sync | 2.4 | `commitObject` |
| Commit | A journal sync | 2.1 | The same call and sync |

With 16 clients on four cores the limit was the processor, at 13 ms for each upload: storage nodes 5.1, the gateway 3.3, metadata servers 2.3, journal nodes 2.1 and routers 0.5.

## Choice

Each of the two calls appends two existing kinds of record in one task, so they share a sync. The create and the commit carry the call's identity. The first block and the close have none: they concern only the upload's
private file, and a repeat finds them done. One record for each call would have kept I3 to the letter, but needed two new formats, with their undo, events and snapshots, and quota checks on a state that does not exist yet.

Hadoop's stream still writes the block, with its recovery and encryption. `MergedWriteCalls` answers its three calls. Every upload and part closes in its commit. Only a body of up to 64 KiB uses `stageObject`.

- **The body is read first.** A block that waits for a slow client has no pipeline, and could be taken for abandoned.
- **A commit is held for reports for at most 200 ms,** and then refused as retryable. The gateway checks its client's connection at each refusal. Held for as long as a `complete`, the commit could publish an object long after its client had left and uploaded another.
- **A refused first block is no error of the call,** because the file exists by then. The stream's own `addBlock` gets it.

**Wrong guess.** I took a refusal after a small body for harmless. `S3GatewayIT` showed that a client with `Expect: 100-continue` is promised one before. Such an upload, as boto3's, is checked first, and takes three calls.

## Measurements

An old and a new gateway on one cluster, alternately, on four cores of a loaded machine. The first pair includes compilation. The two merges were not timed separately.

| 4 KiB | Five calls | Two calls |
| --- | --- | --- |
| 16 clients, requests/s | 95, 167, 281 | 183, 238, 364 |
| One client, median ms | 19.2, 14.9, 10.8 | 7.9, 8.9, 7.2 |

Eight boto3 clients without retries made 5,116 conditional uploads of 0 to 300,000 bytes, through a kill of each metadata server, a cold restart, and a kill of a storage node and of a router. None failed, each read back right, and no temporary file
stayed. That run preceded the check for `Expect`, so its small uploads took two calls. The simulator does not make the merged calls; `ObjectCallsTest` and `RetriedCallsTest` do.

## What stands in the way

The pipeline is now most of an upload's time and 40% of its processor time: three files, each synced twice and renamed. SeaweedFS appends to one open file, and syncs almost nothing. Matching it needs small objects packed into shared
blocks, which HDFS clients could not read as files.
