# A restore seals every block

## Problem

A restore needed three commands in order, sometimes twice, and could still accept another history's bytes
([1337](1337-skipped-incarnation-hides-a-trashed-replica.md)). The cause was that two incarnations could write one block. After an older
backup had been restored and appended to, a replica was "longer and newer" for a newer backup too, with other bytes. Nine fixes had each
taught recovery or the trash one more case, and the random simulator reached none of that code.

## Rule

Only the incarnation that created a block writes it. All replicas of a block then belong to one linear history, whichever backups are restored
later. So `override-rollback` seals every closed block without changing a row, and marks every lease as restored, which fences its writer.
`restore-appended`, `restore-trash`, `--block`, the copies to a new id and every restore branch of block recovery are gone.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| A backup of version 1 to 3 | Keep the old machinery for version 3; let the override finalize; let `backup restore` write the version record | The last. Finalization needs an answer from every machine, which a disaster may have destroyed. A restore stops the cluster and has no rollback anyway. A rollback that was only detected, at version 3, needs `upgrade finalize` before its override. |
| Who selects trash entries | The node, by stamp ranges (before); the server names missing blocks; the node lists its trash | The node lists it once, in pages of 1,000. Naming blocks made a node read its whole trash for each 1,000. Only the server knows which entries a file lacks. |
| When the trash is read | Once, after the override; whenever a restored cluster lacks a block | The second, once for each volume and epoch. It needs no durable progress, and covers nodes that report later. A complete cluster lists nothing at a restart. |
| Safe mode | End it by coverage; hold it until the nodes have answered | Hold it, durably. Coverage ignores open blocks and the last 0.1%, and the first write can purge their replicas. |
| Newer replicas of a live block | Trim them as excess; keep them | Keep them until `discard-history`. The block's target is at least their number, so repair has nothing pending. Such a block is not moved to another rack, because the trim would delete each copy again. |

## What stays

- A replica whose stamp is of an incarnation that this history has skipped is never current. Only a release before version 4 can have written one.
  If that release restored the same backup and appended, and the backup is restored again, the block is unreadable, although its bytes are right.
  No server can tell this from an older backup's append: both leave the same stamp and length, and only the bytes differ. `--block` let the operator guess.
- Repair copies only the restored prefix. So a newer backup's bytes are kept on their nodes, but not protected against the loss of those nodes.
- A replica that Go or Rust only extended has the backup's stamp, and moves to the trash with its file.
- A file that a version 3 restore has left open stays open until finalization, which marks its lease as restored.

## Found on the way

A fence of the discarded history stayed in a node's memory, and refused every repair copy of the block, whose stamp is now older. A node drops its
fences at the first order of a new incarnation. A node that restarted before the override had its appended replicas rejected, and failed the
first read of each. It now has its rejections rechecked when it lists its trash.

## Checks

`RestoreScenario` (`keelfs-simulate --restores`) takes and restores real backups in random order, between appends, truncates, deletes, trims and node
failures. `RestoreClosedFilesTest`, `RestoreOpenFilesTest` and `DiscardHistoryTest` replace `RestoreTrashTest` and `RestoreAppendedTest`, which only imitated a restore.

Tests failed when the pinned stamp, the kept newer replicas, the dropped fences, the recheck, the safe mode or the verdict on superseded replicas was taken out.
The reproductions of a second restore pass unchanged; their calls of the removed commands only print an error. On real processes, four restores of three
backups on two branches returned the right bytes to Hadoop's client, and one of them to rclone.

Not tested: a large trash or many open files on real processes, Rust's client, and a restore that an earlier release's own program began. The restore scenario
stops one storage node at a time, and injects no disk or network fault. [1740](1740-restores-trusted-too-much.md) has those tests.
