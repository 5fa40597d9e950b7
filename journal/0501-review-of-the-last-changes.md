# Review of the last changes

This continues [0500](0500-review-of-tests-and-seams.md), from 0de0585 to c9a9143, and adds the election fixes of
[0450](0450-three-election-bugs.md). The verdicts are model-labelled, and come from reading unless they name a test.

## Changed tests and checks

| Change | Verdict |
| --- | --- |
| `DiskReplicaStoreTest.restoresDeletedReplicaUntilRetentionEnds` runs for 23 and 25 hours instead of moving the wall clock | As strict: the same assertions at the same ages. The jump required the bug, and `VolumeFaultTest` now asserts the opposite. |
| The simulator finalizes the upgrade while it waits for the trash to expire | Stricter. The check is new, and also fails an early expiry after each record. Finalization was already tried before each of the later faults. It does not check the upper bound of a sixth. |
| `SharingWorkload` draws from the workload's generator | Every seed now runs differently. No client, fault or check was removed. |
| The load accepts a block without locations in a reply after the first (`ResponseChecker`, `HadoopClient`) | Rightly different (I13). It asks again from that block, as a stream does, and fails if the block that it asked for has none. No open succeeds before the same blocks as before are checked. The load does not sleep before it asks again, whereas a stream can for 0.2 s. |
| `RepairChecker` takes the nodes that can take part from each block's target | P5's formula. Stricter for replication 2 on three racks, which 0500 noted. |
| `WaitingChecker` fails a read that waits behind a change | Stricter |
| `GroupSourceTest` expects an error for an unknown user and for `--help` | As strict: `id` would exit with 0 if it took the name for an option. |
| The model's largest case is split | Each half is as strict as its description, but three epochs with late promises are not checked to the end. |
| `WholeFileChecker` takes an error that names `FileNotFoundException` for "not found" | Stricter: such a reply was not checked before. |
| `HadoopFileClient` closes its stream without try-with-resources | As strict: a failed close still fails the call. |
| Pinned clients of `RecordingClient` send no ping | Stricter. A ping would end a held call with an unknown outcome, before P2's bound is tested. They no longer cover a client of `hdfs://HOST:PORT/` with the generated files. |
| `BlockedStartTest`, `StoredDataIT`, `FixtureWriter` | As strict, with more cases |

## Product changes

| Change | Verdict |
| --- | --- |
| A late promise counts only without a longer log | Sound. Otherwise the election waits for a watermark that it is already saving, so it cannot stall. |
| `Follower.isVoter` | Sound. A node raises its promise to a watermark's epoch before it reports the watermark, so one report shows both. |
| An admission must precede the request | Sound. That report's promise is below the new epoch, so its admission came from an earlier one. A later admission ends the election after a link timeout, and the next one counts it. |
| An append moves a replica | Sound. The copy is verified and synced under the block's lock before the old file goes to the trash. |
| Space reservations | They only rank nodes, so they refuse no write. |
| Trash ages | No pass adds more than the monotonic time that has passed. |
| The first member does not check the minimum replica count of a new block | P1 holds for clients that follow the protocol. `addBlock` returns at least that count, `updatePipeline` refuses fewer, and `complete` counts the replicas. A client that silently wrote to fewer nodes would now get its `hsync` acknowledged, but not its `close`. |
| A busy router thread polls every 0.5 ms | Sound. A pause lasts at most that long, follows a flush, and does not schedule the next. |
| `client.rpc-timeout` is 1 s again | It changes only delays. |
| A cut-off router holds a change of unknown outcome | Sound. A redirected Java call has a higher attempt number. A redirected Go call has an equal one, whose fence also refuses the first attempt. If that first attempt wrote the fence, the repeat gets an error. |
| A failed group lookup is an error | **Fixed.** Failures were not cached, and the error is retryable. Each retry of a user without an account started `id` on one of four threads, ahead of other users' first calls. `GroupResolverTest` fails without the fix. The simulator has no group source. |
| Renamed protobuf messages | **Fixed.** A checkout that had been built before a rename no longer compiled, because the old generated source stayed. The scripts in `bin/` now remove it. CI always starts clean. |

## Read and left as they are

None of these was reproduced.

- A newly formatted namespace acknowledges changes if no storage node reaches it within the 2 s grace period
  ([0462](0462-starts-that-need-an-operator.md)). A longer timer would not help while the nodes are stopped. Waiting for the first node
  would block a cluster without storage nodes, which `cluster start` allows. No file bytes can be acknowledged in that window.
- If only one rack has unreserved space, both replicas of a block with replication 2 are in it until the block closes.
- Moving a block of several GiB can outlast the pipeline's setup timeout. The client then drops that member, or fails at replication 1.
- A user who may write a trash checkpoint can set its access time, and so its age. A date between 1970 and 1989 expires it at the next pass.
- Only the first 64 entries of a trash age, so more checkpoints than that expire late.
