# The exemptions of the replica bound's check

## Problem

The simulator's check of the [replica bound](2360-replica-bounds.md) exempted every case in which a seed had failed, and every block that a fault had damaged. A reviewer (a model) said that this
hid needless copies. A temporary probe printed each exempted violation of 1,140 fresh seeds. The reviewer was right: three directed tests showed a needless copy, or a trimmed replica that came back.

| Exemption | Seeds with a hidden violation | Outcome |
| --- | --- | --- |
| A power loss undoes a trim | At least 129 | Removed. A trim's order has the node sync the directory before it reports. So does the removal of a second file of a block. |
| A fault has damaged the block | 19 with no other exemption | Removed. The check now leaves out failed volumes, as the bound does, and exempts only an old disk. |
| A recovery finishes on a node whose result was lost | 8 with no other exemption | Removed. The closed block awaits every node that did not refuse its order, and a node denies no replica that it is finalizing. |
| A seal makes a stale replica current | 6 | Narrowed. The seal raises the bound to all nodes, and the active server lowers it to the holders and the possible holders. |
| A power loss undoes a reinstatement | 1, with a trim | Removed. The rename is synced. |
| A copy finishes on a node that was declared lost | 4, each with a trim | Narrowed to an order that was unfinished at the loss |

**Syncs are not grouped.** The replicas of deleted blocks have no bound, so their bulk deletion stays unsynced. A trim deletes one replica, after another node has read a whole one.

**Cost.** If a member dies during its finalization, the block now waits for it like any other block of that node. A block that is sealed while a node is unreported waits for that node after a later loss.

## What remains exempt

| Case | Why |
| --- | --- |
| An old disk, and the injected return from the trash | The log and every message are those of a history without the replica, until its node reports. The product restores from the trash only after a restore, which ends all bounds. |
| A seal makes a replica current that is open, or whose report is on its way | The server has the same reports as for a replica that is too short. Only a question to every node after each seal would tell. |
| An order finishes on a node that was declared lost and has returned | The return's report lacks the replica. **A server could know:** the return would have to wait for a new barrier. A node that cannot save its epoch would then stay lost, so we did not build it. |
| The bound was unknown | A loss presumes the target. Otherwise every block of an earlier release or of a restore would wait for any unreported node. |

## Before finalization

We ran today's repair tests on feature version 3. Five of 121 failed. One needs a restore of version 4, and one replaced a test that asserted the wait. The other three, among them the decommission and the repair
from before a restart, were expected to fail in the released version 3 too. So these waits are no regression, and nothing was restored.
