# Sealed blocks

**Problem.** A truncate waited for its holders to copy the last surviving block. While it waited, its client could leave, a router could repeat it on another file, and
another call could change the file ([1346](1346-abandoned-truncate.md)). It also failed on full nodes, beside refusing nodes and beside another truncate. A restore had the same
root: only a replica of exactly a block's stamp and length was current, so a longer one had to be copied to a new id.

**Rule.** A sealed block is closed and never written again. Saved bytes never change, so every intact replica with at least its stamp and length starts with its bytes, finalized or not.
A truncate is one record that shortens and seals the block that it cuts. An append to a sealed block starts a new one.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the seal is stored | The row's flag for divergent replicas, or an id from an earlier incarnation. A restore so seals every block without a change of a row, and there is no new durable state. | A second flag: both would mean "do not write under this stamp again". A stored id bound: the id has its incarnation already. |
| Longer replicas in the replica map | They stay as reported, in overflow records, and only the coverage bit uses the rule. A restore or a finalization recounts the irregular slots. | Storing them as matching: a volume's digest needs the real stamp and length. |
| Shortening replicas later | No | It changes a finalized replica under its stamp, breaks readers of the old version, and makes an older backup unreadable. |
| A cut at a block boundary | Seals nothing | Sealing would only add blocks. |
| The truncate's record | No new field. At version 4, a truncate without a reserved block seals and sets the marker. | |
| The marker | One above the greater of the file's last marker and the last stamp | The id of the last removed block: a cut inside the last block removes none. |
| Read tokens | Only a sealed block gets a token with a length, signed with the existing HMAC: 44 bytes instead of 16. | A length in every token: one AES block has no room, and every open would pay. |

**Costs.** A longer replica takes 28 bytes in the map, and its group of 256 in a full report is sent again with every field. With 1% of the blocks truncated, that is nine groups in ten. After a restore, all old blocks have the longer
token. None of these was measured. Damage in the cut bytes marks a replica corrupt. Each truncate that is followed by an append adds a block, and the file's MD5 checksum then differs from that of a copy.

## Evidence

- On processes, `fs -truncate` succeeded with all four storage nodes paused. Java, Go 2.3 and deltalake read the right bytes, and the checksum equalled that of a file written at that length.
  Java and Go then appended, Go also with an unused append first, and all three read the result.
- 300 simulator seeds passed, with 2,068 truncates. The workload now cuts any block and block boundaries; before, it cut only the first block.

**Wrong guesses.** The first version left a truncated block's slot irregular. By the deleter's constants, a million of them would have delayed every deletion by 25 s, and the balancer skips such slots.
They are regular now. I also expected readers to need no change, because the marker existed. But three of the server's own checks relied on "every truncate removes the last block". They now compare the marker.

**Not tested.** An append by the real Rust client: deltalake has no append, and hdfs-native's own package was not available. Its source (0.12.4, and the main branch) calls `addBlock` without a previous
block when the reply has none, as for a full last block, and the simulator's Rust writer does the same.

**What version 3 still needs.** Prefix copies: the package `namespace.prefixcopy`, `PrefixCopier`, `CopyPrefixOrder`, `ReplicaStore.copyPrefix` and reserved blocks. An unfinalized cluster keeps
the old faults of a truncate. Refusing truncates until finalization would have been smaller, but would fail clients during a rolling upgrade.
