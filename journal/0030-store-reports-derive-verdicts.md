# Store what was reported, and derive the verdict

## Problem

A replica's worth depends on two streams that arrive in any relative order: the node's reports and the edit log. HDFS
decides when a report arrives, and parks what it cannot decide. Four of its known bugs (HDFS-15421, -17477, -5438, -13840)
are a decision that a later edit or report should have undone and did not. The design we started from also deferred
replicas on a standby.

## Options

1. **Store verdicts, and park early reports.** Every kind of edit must then remember to revisit parked entries and stored
   verdicts. We did not build it: the failure list is the measurement.
2. **Store each replica whole** (volume, id, stamp, length, status) and judge on demand. Right by construction, but 280
   million records of 32 bytes are 9 GB.
3. **Option 2, with the row as the common value.** A finalized replica whose id, stamp and length equal the block's row is
   stored as a 20-bit volume number, three to a 64-bit word. Anything else is a whole record in an overflow map. Before
   the apply thread changes a row, it expands that slot's replicas, and afterwards it packs them again.

## Decision

Option 3: 8 bytes a block, 760 MB at full scale. It made several planned mechanisms unnecessary:

- There is no deferral queue. An early replica is `UNKNOWN` until the record that explains it is applied.
- A deleted block keeps its row until the slot is reused, so its replicas stay inline, as `OBSOLETE`. Deleting 10 million
  files allocates nothing. The free list is a queue for this reason.
- The server always knows what a volume last reported, so it keeps the volume's digest incrementally.

One bit of the word is a lock, held by a report thread while it compares and attaches, and by the apply thread while it
changes the row. We rejected a version counter: two bits were free, and that many wrap around.

A bitmap of *irregular* slots (overflow, or replicas of a deleted block) lets repair find its work without a scan.

A client's report of a bad replica is not stored. It would make the server's digest differ from the node's, and it would let
any reader discredit a good replica. The node verifies the replica and reports the result itself.

## Sweeping without a list per volume

A repeated snapshot must remove what it lacks. If the number of the volume's replicas in the map equals the number that
the snapshot and later changes account for, there is nothing to remove, which is the usual case. Otherwise the server asks
for the snapshot again and keeps its chunks, and one scan of the words, shared by all waiting volumes, lists the candidates.

## What went wrong

The first version had an allocation-free path only for *new* replicas. When all 900 nodes reported again to a server that
knew their replicas, every entry took the general path. That storm lasted about 20 s, and the server journaled 5,121 volumes
as absent. The second version had a path for known replicas, but kept every snapshot's chunks until its end, in case of a
sweep, and so had to hold 2.4 GB for longer than a young collection. Keeping chunks only on the second attempt shortened
the time until the clients had caught up from 31–41 s to 12 s, and heartbeat p99 from 409–563 ms to 81 ms (two runs against
one, on a loaded machine). A volume that did lose replicas now sends two snapshots.

A lost node that began to report and died again left replicas that counted for ever, because nothing declares a lost volume
lost again. We found that by reading, and a periodic check now removes them.
