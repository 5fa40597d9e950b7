# A review of the durability-critical code

Simulation and fault tests check the promises over seconds or minutes. This review read the code for what they can miss:
lost data, wrong answers, leaks under the default settings, and client input that halts a server. It is a reading by a
model that did not write the code, not a proof.

## What was read

| Path | Code | Questions |
| --- | --- | --- |
| A write | `namenode` call decoding, `server`, `namespace`, `lease`, `retry`, `hdfs.transfer`, `storage.volume`, `RecoveryAttempt` | Does every acknowledgement follow its sync? What does a crash between a rename and a sync leave? Can a validated request make `apply` throw? |
| A report | `ReportServer`, `NodeReportStream`, `ReplicaUpdater`, `ReplicaLocations`, `RosterMonitor` | Can a replica stay counted after its volume has gone? |
| A delete | `TreeEdits`, `BlockTable`, `ObsoleteReplicaDeleter`, `ReplicaTrimmer`, `OrderReceiver`, `Trash` | Can an order reach a live block's last replica? |
| A checkpoint | `checkpoint`, `table`, the journal's checkpoint store | Is a snapshot consistent after a failed write? Who deletes old chunks? |
| A concurrent query | `ConcurrentQueries`, `DirectoryTree`, `ChildOrder` | Does a read of changing rows end, and is its result discarded? |

Pipeline recovery was compared with one stored version of Hadoop's `DataStreamer`: when a replica is transferred, the
close recovery that sends no packet, and the order of a new stamp, the setup and `updatePipeline`. They agree. The journal's
election and log, the RPC framing and the storage node's side of reports were not read.

## Found: the checkpoint cache grew under sustained load

The scheduler polls every 2 s, and either writes a checkpoint or refreshes the cache. Only the refresh deleted old chunks.
So a server that had a checkpoint due at every poll never deleted any. With the default interval, that takes 100,000
records from one poll to the next on a standby, and 200,000 on an active without a standby. Once the disk was full, every
write would fail, a checkpoint would stay due, and the journal's log would never be trimmed again.

A write now begins by deleting every chunk that belongs neither to the last stored checkpoint nor to the previous snapshot.
Deleting after a successful write would not have helped a server whose writes fail.

| Simulation: 120 records a second for 40 s, an interval of 100 | Before | After |
| --- | --- | --- |
| Most cached chunks on either of two servers, for a checkpoint of 20 | 95 | 43 |
| Cached chunks at the end on a single server, for a checkpoint of 24 | 88 | at most 48 |

The first regression test passed without the fix. It sampled the standby, and the two servers take turns: whichever is not
writing refreshes its cache. `MetadataServerTest.prunesTheCacheWhileACheckpointIsDueAtEveryPoll` therefore uses one server.

## A missing test

A lost volume that began to report and was then wiped kept its replicas counted. That was fixed earlier, but only a crashed
node and a failed volume had tests. `RosterMonitorTest.forgetsPartialReportOfLostVolumeThatGoesAwayAgain` now also restarts
the node with empty volumes under new ids. With the fix reverted, the failed and the wiped case both list a replica that no
longer exists.

## Seen and left

Neither was reproduced.

- `RetryCache` compares call ids in 31-bit serial arithmetic. If a client's process makes 2^30 calls after that client's
  last evicted change, its next changes look old and are refused. They fail with an error, and never run twice.
- If creating a batch of spare files fails half-way, the empty files stay until the next start.
