# A rollback is detected by the ancestry of changes

**Problem:** An old journal issues epochs and transaction ids again. Comparing them hid short rollbacks (1302), and took the intact journal for one after several
elections on an old copy (1141).

**Rule:** Each epoch has a random id, which its first change carries. The state numbers the changes and keeps the first number of each epoch. A node holds one
position, and advances it only when a server states that its log contains that very position. So the old journal can neither overwrite the evidence nor plant any.

| Option | Why not |
| --- | --- |
| The position is the last transaction | A node that missed the lost changes follows the old journal's elections and roster records, and then holds them against the intact one. |
| The position is the last change's transaction id | Undoing a record must restore it, which allocates for each record. A counter needs one shared action. |
| A record at each promotion | One more record in every failover, and an election storm evicts the table. |
| A server resets a node's epoch | Fencing would no longer be monotonic, and a returning volume with the higher epoch is refused. |

The nodes still fence by the old journal's epochs. A server that sees a higher one, or another id for its own, confirms that it is not deposed and elects itself above it.

**Deleted:** The ends of epochs in `Tailer` and their path through four interfaces, and at version 4 the journaled announcement limit.

**Wrong guess:** That version 3 could do without that limit. One node that had missed the loss then hid it without any failover, so the limit stays in `Version3Rollback`.
Without the ends of epochs, version 3 misses a rollback if a server fails right after its first commit. They were restored for that version (1721).

**Limits:** The table has 4,096 epochs with a change, and an older position is taken on trust. A lost roster record is no longer a rollback. `RollbackMarker` stays, because a
server's marks of the old journal would still make the intact nodes look old.

**Not tested:** The new cases ran in the simulator only. The cost for each record, an increment and an undo entry, was not measured.
