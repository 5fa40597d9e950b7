# What the repair gate remembers

## Problem

The gate orders the larger of the proven and the witnessed deficit. The proven deficit is a formula. The witnessed one is
a memory, and had to survive a failover, cost little for 14 million blocks of a lost rack, and never outlive its cause.

## A count to return to, not a debt

| Option | Verdict |
| --- | --- |
| A map from block to the number of copies owed | Each finished copy must pay the debt, but a standby does not see copies finish, so it would copy again after its promotion. A lost rack puts about 300 MB on the heap. |
| One byte per block table slot: the number of replicas that the block is known to be due | Chosen. The deficit is that byte minus the current replicas, so it clears itself on every server. Report threads write it without a lock, and pages without history are never touched. |

The price: if a late node reports a replica between the loss and the copy, the byte is satisfied, and the real shortfall
waits until every volume is accounted for. That errs toward copying less.

A record that is replayed during startup is not witnessed. "Closed with two of three replicas" may have been repaired
long ago, on a node that has not reported yet.

## The proven deficit is wrong for new blocks

With every volume accounted for, the formula says that a block with two of three replicas needs a copy. But `addBlock`
closes a block before any receipt has arrived, and `complete` waits for only two. So the formula alone copies healthy
blocks under ordinary load.

| Option | Verdict |
| --- | --- |
| Leave new blocks alone for a few seconds | A node that is cut off just after its last acknowledgement stays silent for longer than any delay, and silence is not loss. |
| Count every node with a lagging report stream as unaccounted | One dead node would then hold back the proven deficit of every block. |
| Remember the members whose receipt is missing, and after 2 s ask them | Chosen. A block is repaired only when the member says that it has no replica, or is declared lost. No clock decides. The target of a finished copy is awaited in the same way. |

**A bug that the simulator found**, in about one seed of 2,000: the first version stopped awaiting members once the block
had its target. A block closed on four members with a target of three was then copied to mend its racks, because the first
three receipts shared a rack. Every member is now awaited.

**A second one**, in one seed of 6,000: a standby that was still in its startup safe mode awaited no receipts, on the
guess that the snapshots would contain them. A snapshot that is older than the block does not. Such a standby now awaits
the members that have already reported.

**A third**, in one seed of 12,000: a standby took the active's trim for a loss, because a survivor had not reported to it.
A server cannot tell a trim from a vanished file, so a plain removal now lowers the count instead of raising it. A
vanished file is repaired as a proven deficit.

## Checked by removing them

Each edit was made alone, and the 42 scripted simulations of repair and recovery were run.

| Removed | Failing tests |
| --- | --- |
| Unaccounted nodes in the proven deficit | 6, with needless copies |
| The witnessed deficit | 3, with real losses left unrepaired |
| Awaited receipts | 16, with needless copies, some with no fault at all |
| Ignoring records replayed during startup | 1 |
