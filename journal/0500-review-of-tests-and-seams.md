# Review of changed tests, and of the seams between parallel changes

Every change to an existing fault test or checker needs a second reader. This entry holds the model-labelled verdicts on the changes
since 1304c9b, and what a reading of the product changes found. Renames and added tests are left out.

## Changed tests and checks

| Change | Verdict |
| --- | --- |
| `DiskChecker`, I8: a copy with a target volume is allowed once the balancer has run | Rightly different. Only the balancer sets that field, so repair copies are checked as before. A needless move is left to `BalancerTest`. |
| `DiskChecker`, I8: a node that a truncation left out counts only after a copy order | Rightly more lenient. The server never had its result. The exemption covers one block and only those nodes. |
| `DiskChecker`, I5: a replica under an injected read error counts at a close | Rightly different. It needs the exact stamp and length, and only the new fault sets it. |
| The simulator no longer restarts nodes with failed volumes | Stricter |
| `FileReader` demands the whole block list, not a prefix | Stricter |
| More `OLD_JOURNAL_DISK` faults; new faults in the profiles and in `FaultScenario` | Stricter. No fault was removed. |
| The planted bug "Reads do not wait for a journal round" moved to `EpochAppender` | As strict: it removes the same wait. |
| `RecordingClient`: "The call may still take effect" is an unknown outcome; pinned clients send no ping | As strict. That error replaces a closed connection or a timeout, which were unknown too. |
| `DeleteProtocolTest` heals 100 ms before the old server resumes | Stricter: the delayed deletes now always arrive. |
| `BlockRecoveryTest` names nodes 0 and 1 | As strict |
| `RepairSchedulerTest` follows the new P5 | As strict. The repair must still meet the former time. |
| `PipelineCluster` turns off the kill of hung processes, and uses a small send buffer; `MemberFailureIT` syncs 5 MB | As strict, and stricter |
| `BlockLocationsTest`: a reply no longer ends before an unreported block | Rightly different (I13) |
| `BlockLocationsTest`: the prefetch length went from ten blocks to 1,280 MiB | **Weaker**, and it hid the first finding below. A new test covers ten blocks again. |
| `RpcServerTest`: pending calls are answered instead of closed | Rightly different, but it dropped the check that a closed connection abandons its call. Restored. |
| `ReplayTest` undoes each round | It compared one section only. It now compares every table and section, and passes. |
| `RepairChecker`: 256 KiB for each replica, the nodes of the smallest rack, no deadline during `DELAY` | Rightly more lenient: it is P5's formula. On three racks, a block with replication 2 also gets the longer time, which P5 does not grant. |
| `OrderChecker`: during a balancer run, a copy of a block with exactly its target is a move | Rightly different. Deletes are now also checked for the loss of a rack. |
| `AvailabilityChecker`, `SafeModeChecker`, and the faults in `LinearizabilityCheckerTest` | Stricter for Java clients, which only a storage fault may now fail. The new exemptions cover only new clients and new queries. |
| `WaitingChecker` allows 1 s of delivery on top of P2's 30 s | Right: it measures at the client. |
| `ReportTest`, `DataTransferServerTest`, `StateSnapshotTest`, `EcosystemIT`, `DirectoryCopyIT`, the differential tests | As strict, with more cases |

## Findings

| Finding | Evidence | Why the tests missed it |
| --- | --- | --- |
| With 0.1.0's generated configuration and a block size that is no multiple of 64 MiB, a stream continued in the file that replaced its own. Fixed for file systems formatted at version 1 (0400). | A local cluster returned 10 MiB of old bytes and then 4 MiB of new ones. | The tests were moved to the new prefetch size. |
| A ping turned a slow `dfsadmin -saveNamespace` into a failure after 200 ms, even with a longer timeout, because its proxy retries nothing. Fixed. The default timeout of 400 ms still ends such a call, unless `-D` raises it. | A local cluster with a slow checkpoint | The test's checkpoint is shorter than the ping interval. |
| `upgrade.initial-feature-version = 1` wrote a record at which 0.1.0 halts. Fixed. | `RecordFormatChecker` fails without the fix. With it, 0.1.0 starts on such a file system. | No test ran 0.1.0 on a file system that the new release had formatted. |
| After a group lookup, a query's response was prepared on the lookup thread, which raced on the network thread's memory budget. Fixed, and asserted. | Reading | The race is rare, and the code called a default method that `RpcReply` does not override. |
| The gateway ignored `createparent`, `createflag` and `unmaskedpermission`. Fixed. | Requests to a local gateway, for the first two | No test called `createNonRecursive`. |

## Read and left as they are

None of these was reproduced.

- A fence record from a routed call holds an attempt number above 2^30. A 0.1.0 server then refuses a direct retry of that one call
  with an error. It needs a lost reply during a rolling upgrade, and nothing is applied twice.
- The trash expiry deletes whatever a user has renamed into a checkpoint, without that user's permissions, as HDFS does. Checkpoint names
  use each server's time zone, so servers in different zones shift the expiry by their difference.
- `id` exits with 1 for an unknown user, which is also how some failures of the name service look. The user then has no external
  groups, so an ACL entry that denies a group does not apply.
- `listOpenFiles` with a prefix that matches nothing visits every lease in one task. With a million leases, that may last long enough
  for a handover. Only a superuser can call it.
- Requests that wait on a router's link are bounded for each link, and do not count toward `rpc.buffer-memory`.
