# A digest of each block's holders replaces the replica bound

## Problem

The [replica bound](2360-replica-bounds.md) was a count that named no node. An independent tester (a model) showed on real processes that it copied complete blocks, and that it held
repairs for an unrelated node for the whole of that node's maintenance. The [conditions](2640-removed-nodes-of-a-bound.md) [added](2641-exemptions-of-the-bound-check.md) since had fixed one of those
scripts. Each of the others was an error in adding to or subtracting from the count, which neither a replay nor a report could reveal.

## Options

The figures are from the layouts, for 900 nodes. Only the chosen option was built.

| Option | Memory at 95 / 300 million blocks | Log for a lost rack (14 million replicas) | Verdict |
| --- | --- | --- | --- |
| The bound, with more conditions | 0 in the row, and up to 226 / 713 MB of soft state | 110 MB | Cannot say which of two unreported nodes held a replica |
| The bound, with the start of each absence and the copies' targets | The same, and a table of copies | 110 MB | Helps only blocks that are younger than the absence, and keeps the arithmetic |
| The holders' indexes: 10 bits each, and a table for a fourth | 0, and 16 bytes for each block of a draining node | 130 MB | Exact and simplest, but it is a stored replica map, which the requirements exclude |
| A Bloom filter of 30 bits | 0 | 130 MB | One of 45 unreported nodes matches about 60% of unrelated blocks |
| **A count and two power sums, 30 bits** | 0 in the row, and one bit for each slot | 130 MB | Chosen |

## Rule

`HolderDigest` maps each node to an element *x* of the field of 8,191 elements, and stores the number of holders, Σ*x* and Σ*x*². Subtracting the reported holders leaves the sums of the
others, which give one or two nodes exactly. Repair waits only for those, and only while they are unreported. A block without a reported replica is never decoded.

- **Every record states the whole digest.** It is the reported holders, the nodes whose report is due, and the unreported nodes of the old digest. Applying it twice changes nothing, and a lagging standby needs no mark.
- **A contradiction is noticed.** If a reported holder is not in the digest, the sums fit no node. `HolderDecoder` then tries it without that holder.
- **If the server cannot tell, it waits** for every unreported node, and `fsck --block` names them.
- **A copy's target is in the digest** from the record that precedes the order, so it survives a checkpoint. The barrier settles it after a failover.
- **A restore** marks every volume as able to hold any block, until it has reported and a scan has added its replicas. No pass over the rows is needed.
- **A seal** makes the digest unknown only if the block was appended to under its present stamp.

The limits, removed-node masks, unconfirmed holders and a standby's awaited copies are gone.

| Of 20,000 random sets among 900 nodes | Undecoded | Wrong |
| --- | --- | --- |
| One or two nodes missing | 0 | 0 |
| One missing, beside a reported node that the digest lacks | 0 | 0 |
| Two missing, beside such a node | 124 | 0 |
| Three missing, of 46 or 135 unreported or lost nodes | 4 or 131 | 0 |
| Three missing of 135, and the only reported node is not in the digest | 235 | 2 |

An undecoded block waits, and a wrong set can cost a copy. The last row had 106 wrong sets until a pair with a node that has reported was checked against the next larger search.

## Before finalization

No digest is written, and repair waits for every unreported node. The previous release's bounds are still applied as it applies them, and are never lowered, so they stay true for a rollback.
A returning volume raises its blocks' bounds to all nodes.

## Cost

- Rows keep their size, and nothing is computed at a restart. A checkpoint no longer compresses that field: about 3.3 bytes a block, or 0.3 and 1 GB, which a cold start must read.
- A journaled digest takes about 9 bytes, and a copy's record 5 more. Finalization journals one for each block: 0.9 and 2.7 GB.
- A block on a node with an index of 8,190 or more has no digest. One with 15 or more holders is decoded only if all have reported.

## Wrong guesses

| Guess | Result |
| --- | --- |
| A trim needs its sync only from version 5 on | Eleven of 400 seeds failed: a trim, the finalization, a power loss. An older node ignores the flag, so it is always set. |
| Only a closed block awaits a copy | A copy finished during an append that changed nothing, and the close dropped its target (seed 3000044). |
| A seal needs only the reported short replicas | An append left out a member whose report was late, and a truncate made its replica current (seed 3000034). The seal now awaits it. |
| The count of returning volumes could stay as it was | A report that began before a starting server had replayed the failure, and ended after the promotion, was never counted (seed 3002153). |
| A removal can be forgotten once the digest was computed | On 36 nodes, three trimmed replicas left the map before the apply thread knew their nodes, and the digest stayed undecodable. Removals are now kept until it is decoded. |

## Tests

`UnrelatedNodeTest` has a case for each script; each of its cases fails without its rule. Also `HolderDigestTest`, `HolderDecoderTest`, `UnfinalizedRepairTest` and the [simulator's check](3001-the-check-of-repair.md).
`successorCopiesNothingForANodeThatReturnedOnlyToItsPredecessor` now loses its node in safe mode, because it had relied on the wait for an unrelated node.
