# Trash age, ACL shares and group failures

Three defaults could lose data, block other users or widen access. Only the chosen options were built.

## A clock that is ahead

The trash compared a checkpoint's name with the wall clock. It ignored jumps, but trusted the clock at activation.

| Option | Result |
| --- | --- |
| Compare with the storage nodes' clocks | They share a machine or a time source |
| Compare with the last record's time | The wrong server's first record replaces it |
| Expire nothing until the uptime reaches the retention | A daily failover would keep the trash forever. Chosen for storage nodes, whose trash yields its space on demand. |
| **Accumulate monotonic time in each checkpoint's access time** | Chosen. It needs no new record. |

The first version updated ages only when it made checkpoints, and the existing test with six failovers failed: each failover lost up to a
twelfth of the retention. Ages now advance six times as often.

A storage test advanced time by a jump of the wall clock, so it required the bug. It now runs for the same 23 and 25 virtual hours.

## The ACL table

Each distinct list records the owner of its first inode, and a user may hold four times what remains free, as with open files. Inherited
lists count too, with a factor of eight, because changing a default ACL before each `mkdir` fills the table as well. Several users together
can still fill it.

## Groups

`id` exits with 1 for an unknown user and for an unreachable name service. Keeping the last answer is not enough, because a new active
server has none. Both are now errors, so the cached answer serves for five intervals and calls then get a retryable error.

## The simulator

It had no ACL, quota or trash call. `SharingWorkload` adds them, and four planted bugs cover their undo, their checkpoint and the clock.
