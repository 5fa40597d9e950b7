# Waits that protect data

**Found by** a developer (a model), in a review of the cases that wait for an operator. Each has two histories that look the same to every running process, and going on loses data in one of them. These are arguments, not runs.

## One journal node is down

Node C is down. A and B answer, and A has restarted. A record was committed on A and C while B lagged, and the active server covered it with its watermark.

| Also | The harmful history | Why nothing reveals it |
| --- | --- | --- |
| A server is down, or every server has lost its directory | That server's watermark had the record, and A is on an old disk. | Marks trail the log by a second. An election by A and B would drop the record. |
| A has removed a torn tail | The tail was synced and acknowledged, and later damaged. C had it too, and B has an old disk or never had it. | Damage to the last frame looks like a torn write. |

The first needs an old disk on one node, which is inside the fault model. In the second, the watermarks cover the record if B never had it. So that wait protects only against damage at A together with an old disk at B, which is more than a minority.
It could be ended for three nodes within the stated model. That was not done: it would trade a wait, which `trust-journal` ends, for a silent loss after two disk faults.

## A server that missed `override-rollback`

Its watermark belongs to the rolled-back journal. At its start it cannot tell whether the operator has accepted that journal, or has brought back the intact disks. The sign would be a log that does not reach the watermark,
but an old disk shows the same. If it keeps the watermark, the intact journal elects no server ([1136](1136-return-from-wrong-journal-disks.md)). If it drops it only on that sign, it drops it exactly when it protects a commit.
So it starts as if empty, and recovers as soon as a server is active or every journal node answers. `RollbackMarkerTest.keepsTheWatermarkOfAServerThatMissedTheOverride` is still expected to fail.

## Storage

| Wait | The harmful history |
| --- | --- |
| An unreadable block holds every decommission | The draining node has the last replica in a file that it cannot open, so it has not reported it. Its disks are wiped once it is decommissioned. A holder digest could clear some nodes, but it may not confirm a deletion (I9). |
| An undecidable open block stays open | The absent members have synced bytes that the remaining one lacks. A close makes their replicas stale, and they are deleted. |
| More than 0.1% of the blocks are unreported | None: safe mode's threshold is a stated requirement, and protects jobs from running on a part of their data. |
