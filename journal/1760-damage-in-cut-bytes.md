# Damage in cut bytes

**Problem.** An independent tester (a model) flipped a byte that a truncate had cut. The node marked the whole replica corrupt, and at replication 1 the file stayed unreadable although
each of its bytes verified. The previous release copied the prefix, so this was a regression of [sealed blocks](1510-sealed-blocks.md).

**Rule.** If a sealed block has no current replica, each holder of a longer corrupt one with the block's stamp replaces it by its verified prefix, provided that prefix has the block's
length. This reuses the order of [1552](1552-salvage-of-a-verified-prefix.md). The stamp stays, because any replica with at least the block's length is current.

| Option | Why not |
| --- | --- |
| Tell nodes each sealed length, and verify only up to it | It is new durable state on every node, and an older backup needs the cut bytes. |
| Serve the prefix from the corrupt replica | Reads, copies, trims and safe mode would each need a second kind of current replica. |
| Salvage beside an intact replica too | Repair replaces the corrupt one anyway, and the two would race. |

An order that finds damage within the block's length is repeated after an hour, or at once after another truncate, because each order reads the damaged sector again.

**Limits.** Nothing is salvaged in safe mode, on a node without room for the copy, from a replica with another stamp or an unreadable header, or if the damage is in the chunk that
the truncate has cut. Read errors were not tested, only wrong bytes.

**Check.** `SealedPrefixSalvageTest`. Three of its four cases failed before.
