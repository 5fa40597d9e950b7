# A returned rack stayed lost until all its digests were journaled

**Found by** a developer (a model), in `mass-replication --event return` at 95 million blocks ([3572](3572-overload-at-full-scale.md)).

**How it showed.** After three racks had returned, `fsck` counted blocks as waiting or lost, and no excess replica was deleted.

**Cause.** A volume's return was journaled only after the holder digests of all its blocks, which is 37.7 million here. Until then the roster had the volume as lost, although it got new blocks.
The simulator shows three consequences when the scan is stalled:

- `fsck` counted a reported replica of a closed block as absent, and one of an open block as lost.
- No block with such a replica was trimmed.
- A restarted server did not wait for the volume, and copied the new blocks on it. That was not known.

`fsck` also called a block lost while a lost node that held it was running again, and scanned its disks. `declare-lost --blocks` refused then, and counts reported replicas on any volume, so it had neither mistake.

**Fix.** If the digests are not ready at the second check of the roster, a new record journals the return with the mark that a restore sets: the volume may hold any block. The usual record clears the mark when they are.
So trims, copies and a restarted server need no rule for a volume that is both lost and serving. The record needs feature version 5.

At any version, a lost volume that has reported again counts as present, and a verdict awaits one that is back in its node's heartbeats.

| Rejected option | Why |
| --- | --- |
| Trim a block if every survivor is on another volume | The restarted server would still copy the new blocks. |
| Write the digests faster | The window only shrinks, and clients pay for it. |
| Always journal the return first | A small cluster's count takes milliseconds, and the mark has a cost. |

**Cost.** If a marked node stops before the count ends, and the server then restarts or fails over, every repair waits until that node reports or is declared lost.
Before finalization, trims still wait for the count, and a restart during it can still copy the new blocks.

**Changed check.** The simulator no longer requires a digest to name a marked volume. Its check of each copy against the disks is unchanged, and now covers such a volume.

**Test.** `SlowReturnTest`. The benchmark passed once with 4 million blocks on 200 nodes and 4 cores: the count took 43 s, across the restart, and 208,173 replicas had been trimmed by the end of the run, with no copy. It was not run again at full scale.
