# A restore trusted divergent and missing replicas

An independent tester (a model) found four faults in restores ([1530](1530-a-restore-seals-every-block.md)), the first three on real processes.

## Finalization returned another history's bytes

**Problem.** 4a24d60 restored a backup while one node kept a replica that Java had since appended to, with stamp 3 and 5,700 bytes. Go then appended to the other replicas,
which kept stamp 1 and grew to 5,100 bytes. Reads were right until `upgrade finalize`. From then on the first replica had "at least the stamp and length", and three of eight
reads returned its bytes. The rule assumed that a later incarnation never writes under an old stamp, which holds only from feature version 3.

| Option | Verdict |
| --- | --- |
| Pin the stamp of every old block at finalization | No new state, but a backup of that cluster loses each block that Java appended to after it. |
| Exclude every stamp that was discarded before version 4 | Finalization could no longer complete a restore that the previous release began. |
| Exclude the stamps that a restore before version 3 may have discarded (chosen) | One number in the block table's section. |

No checkpoint says at which version a restore ran, but an override sets the file id offset only from version 3. So the last restore is known, and every earlier one counts as older.

**What stays.** A discarded replica that Go or Rust only extended has the block's own stamp, and looks like a later append. Version 2 deletes it once it is reported and the block has its
replication, so its node must have been absent from then until finalization at version 3. It is a known issue.

## An expired open block closed empty

**Problem.** Go flushed 5,000 bytes, a backup was taken, the file was deleted, and the trash expired. The restore closed the file at 0 bytes, and `fsck` and the status were clean.
a4c0e4ef listed the block as lost. `SealRule` took "no replica anywhere" for "never written". A stale replica from before a Go append would have hidden that append in the same way.

**Rule.** Without a replica that shows the writer's end, a pipeline member must have one. A block whose writer died before it reached a node now needs `declare-lost --blocks`, as before.
Telling the two apart would take a durable record of what each trash has purged, which older volumes lack.

## A writer that was left running

A stream that began after the backup had its flushes acknowledged after the restore, because only the backup's open blocks were stopped. It failed at its close. a4c0e4ef's
code has no such stop either. A node now stops every writer of an earlier incarnation before it lists its trash, which precedes the end of safe mode.

## A power loss held safe mode for an hour

The restore scenario now also isolates storage nodes, resets their connections, fails their disks and cuts their power, several at once. Three of 500 seeds then never left safe mode. A node had lost
power during a trash order, and was back before the server had noticed its silence, so the order waited for its timeout of an hour. Such an order now ends when the node's heartbeats show another process.
Other orders keep their timeouts of minutes: ending them would cancel copies that the new process had already started.

## What held

- Backups of 1304c9b, 4a24d60 and a4c0e4ef with open Java and Go files, through the override, appends, a truncate, two more restores and `discard-history`.
- A restore that a4c0e4ef began, and this release finalized. Routers, and Java, Go and Rust clients, that ran through a restore. Two of five nodes down.
- 12,000 files, 4,800 of them open, with 32,400 replicas in the trash, while a server and a node were killed and another node was paused. Nothing was copied.
