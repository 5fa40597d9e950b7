# Blocks that were appended to after a backup

## Problem

A restore drill on separate machines lost bytes that were saved before the backup. The file had been appended to since, so every
replica of its last block had a stamp that the restored metadata never issued. The runbook admitted this, but the bytes were on
disk, as the start of those replicas: saved bytes never change, and a truncation makes a new block.

## Options

| Option | Verdict |
| --- | --- |
| Adopt the newer replicas | The file would end with part of an append that the restore gave up |
| Cut the replicas back to the old stamp and length | Destroys the appended bytes, which a later backup may still need |
| Let repair copy the prefix to other nodes, under the old id | Needs twice as many nodes as replicas, and repair would read replicas that are not current |
| Copy the prefix to a new block on the same nodes (chosen) | Truncation does that already. One new record swaps the blocks. |

It is a command, `admin restore-appended`, because it must be able to run in safe mode, which may be waiting for these blocks.
It needs the override first, or the new blocks would get ids of the discarded history.

Only stamps from an incarnation on this history's own path qualify. A skipped incarnation may have started from an earlier backup,
and appended other bytes to a shorter replica. A client that appends without a new stamp defeats that test, but only with two restores
and a stale replica; the ordinary verdicts cannot tell those histories apart either.

A replica that was appended to and then deleted stays in the trash until it is named. `restore-trash` selects by stamp, and a storage
node cannot tell it from a block that was created after the backup.

`RestoreAppendedTest` and `BackupRestoreIT` cover it.

## File ids

A restore also issues file ids again, so a stored `PathHandle` can name another file. We left that. An id has a 31-bit reuse count,
and a busy row can pass 2^24 in hours, so an incarnation in its high bits would need a rule for retiring rows. That rule would change
how stored records replay.
