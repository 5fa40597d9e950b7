# `declare-lost --blocks` keeps the verified prefix

## Problem

If every replica of an open block was damaged in its tail, the command closed the file at 0 bytes, although 700,123 synced bytes verified.

## Rule

The block closes at the longest prefix that verifies on any member, and never below the length that the prompt announced. A node measures a
corrupt replica against its checksum pages and its two headers, whose checksums reach into a partial chunk. It then copies that prefix to a
new replica, and the damaged file goes to the trash.

## Options

| Option | Why not |
| --- | --- |
| Measure in every fence | An undecidable block is fenced once a second. Each fence would read the bad sector, and could time its volume out. |
| Truncate the corrupt file in place | It destroys the bytes after the damage, which the trash now keeps for a day. |
| Retry whenever a measurement fails | A file that can never be opened would keep its block open for good. The announced length protects against a transient failure instead. |
| Seal every such block under its committed stamp | Go and Rust append under the old stamp, so a replica of an earlier, failed append could pass for a longer prefix. |

So a block with a prefix is finalized under a new stamp, as in any recovery, and is readable at once. Only an appended block without one is
sealed, at its saved length, below which all replicas agree. It becomes readable when a node returns.

## Limits

- Damage before an append's saved length, on every replica, leaves the block unreadable, like a closed block with that damage. Cutting it
  would make a lost node's intact replica stale.
- A node of version 3 measures nothing, and the prompt shows the shorter length.
- Corrupt replicas outside the pipeline, and those of a block that was open at a backup, are not measured.

## Checks

`PrefixSalvageTest` covers six offsets, replication 1 to 3, damaged headers and damage that grows after the prompt. On real processes, four
files kept 799,744, 799,744, 299,520 and 0 bytes, as announced. Read errors during the measurement were not tested.
