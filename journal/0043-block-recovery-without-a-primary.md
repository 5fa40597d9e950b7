# Block recovery without a primary node

## Problem

In HDFS the server picks one member as the primary, hands it the recovery in a heartbeat reply, and waits for its report.
The server cannot tell a slow attempt from a lost one (HDFS-11576), and the primary is one more thing that can fail.

## Decision

The active server runs both steps itself, as orders: fence every member, then finalize. It knows which orders are
outstanding, so it repeats only lost ones and needs no attempt timeout. A successor starts again with a new stamp.

| Question | Options | Chosen |
| --- | --- | --- |
| Which length? | The shortest keeps every replica, but a member that lost power can lack flushed bytes. The longest keeps every acknowledged byte. | The longest valid length |
| The shorter replicas become stale, which can leave synced bytes on one disk | Leave it to repair, or copy before closing | Copy up to the minimum count before the record: to other members, then to any node |
| When can it do without a member? | After a timeout, or when another member proves it unnecessary | When a member that has not restarted has a valid replica: it has every acknowledged byte. Otherwise it waits until the member answers or is declared lost. |
| Every member is lost | Close the file without the block, or stay open | Stay open. A lost node can return, and closing would silently drop synced bytes. The file can still be deleted. |

We first assumed that a fence returns the valid prefix of a damaged replica. The store marks the whole replica corrupt
instead, so a corrupt longest replica would have won and then failed to finalize, in every attempt. It now counts as an
answer without evidence.

**The copy was first only best effort, and that lost data.** The simulator found a run in which one member answered in
time, was finalized, and had a corrupt sector when it was copied. Recovery committed that one replica, which made the two
good ones stale for good. An attempt that stays below the minimum count now fails, and the next one can still use them. It
commits fewer only when the other members are lost and no node can take a copy.

Treating restarted members as complete, and skipping the copy, each make one scripted simulation fail.
