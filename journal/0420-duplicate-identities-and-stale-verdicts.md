# Duplicate identities, and verdicts that were never revisited

Three faults made saved data unreadable while every tool said "healthy".

## Two processes with one name

Liveness and report streams were keyed by name. Each process replaced the other's stream and address, so a block went to whichever had
registered last.

| Option | Result |
| --- | --- |
| The first connection wins | Two servers, or one server before and after a restart, can choose differently. |
| The address is fixed for good | Refuses a node that has moved. |
| The copy exits | Its supervisor restarts it, and it is admitted at the original's next restart. |
| The copy marks its volumes | Also refuses an operator who then stops the original to finish a move. |
| **The roster has priority, and a proven duplicate stays refused until it restarts** | Chosen |

Alternating heartbeats do not prove that two processes run at once: a healed partition delivers a dead process's heartbeats late. The
proof is that the holder acknowledges a reply which was sent after the other process was first heard. The refused process repeats the
verdict in its heartbeats, so no server stores it.

Not solved: a copy that starts while the original is silent cannot be told from a move. A copy that runs version 0.1 has its heartbeats
refused, but still opens a report stream.

## The read gate kept its first rejection

The server could send corrections, but would have to keep or rescan 14 million rejections for each stale rack. Instead a refused read makes
the node ask again, at most every 50 ms. The data path already retries such a read for 2 s.

## Corrupt and missing replicas

Both are verified again, beginning at the offset that failed, so a replica that is still bad costs its header and one 64 KiB read. An open
replica needs both header slots: with one, a damaged finalized header would pass for an older open one. A missing file also gave "not
found" to block recovery, which can conclude from that answer that a block is empty. It now gives "volume unavailable" for 10 minutes.

I9 needed no new mechanism, because a node refuses to confirm a block with an admitted deletion, whatever its state. `OrderTest` has the case.

## Why the simulator and the checker missed them

Each machine had one identity, a majority of journal disks was never old, and all damage was permanent. The simulator also restarted nodes
with failed volumes before it checked progress. That restart is gone, `TRANSIENT_REPLICA_DAMAGE` is a random fault, and `NodeIdentityTest`
and `ReadGateTest` script the other two. The new fault failed the I5 check in one seed of 1,000: it renamed an intact replica just before
its file closed. The check now counts a node that held the closed version when that fault hit it.
