# The whole-system simulator, and what it found

## Problem

The journal, the repair gate and the delete protocol each had tests of their own. The promises depend on how they combine under
overlapping faults, which tests on real processes reach a few hundred times an hour and cannot replay.

## The oracle

A model kept by each client needs files that only that client touches, which leaves out lease recovery and overwrites under a
writer. A linearizability search is too slow for 100,000 seeds. Instead the simulator derives the committed log from the journal
nodes' acknowledgements, by the majority rule and without asking a server, and replays it. A reply is then checked by a lookup.
The replay uses production code, so it cannot find a wrong semantic rule; the differential test does that.

Reading every disk at every step would cost more than the simulation. The simulated disk reports each path that changes, and only
those blocks are read again, by a parser of the simulator's own. A seed takes about 40,000 steps, 12 virtual seconds and 60 ms
on one core. The profile is flat: the event queue is the largest item, at 15%.

## Bugs found

Each has a regression test beside the code that it was in.

| Seeds per hit | Bug | Fix |
| --- | --- | --- |
| 4,000 | An operator call that arrived between a demotion and the end of the epoch appended to the closed log, and halted the server. | Refuse operator calls from the demotion on. |
| 300 | A block closed on four members with a target of three was copied for the rack rule, when the first three receipts shared a rack (I8). | Await every member's receipt. |
| 6,000 | A server that replayed a close during its startup awaited no receipts. A member that had reported before, and was then cut off, counted as having no replica (I8). | Await receipts during startup too. |
| 13,000 | After an open file's replication was raised from 1 to 3, its new blocks could still close on one replica (I5). | Set the minimum at each `addBlock`. |
| Seen once | A delayed heartbeat of a dead process overwrote that of its replacement, whose new volumes were then never registered. | Check registration against the last heartbeat of any connection. |
| Seen once | Lease recovery finalized the one member that had answered, failed to copy from it because it was corrupt, and still committed the new stamp. The two good replicas became stale, so one bad sector made saved data unreadable (I5, P1). | A recovery below the minimum count fails and is repeated, or copies to a spare node. |
| 15,000 | A standby took an ordered trim for a loss, because a survivor had not reported to it, and copied the block after its promotion (I8). | A reported removal is no evidence of a deficit. |
| Seen once | One pipeline member had lost its disk, and the other two were cut off until they were declared lost. Recovery dropped the block as empty, which made their synced replicas obsolete (P1, I2). | Without a complete replica, recovery closes below the recorded length only if every member has answered. |

After the last of these fixes (bac05a1), seeds 0 to 99,999 pass: 4.0 billion steps and 1.4 million faults, in 334 s on 20 threads
of a shared 32-vCPU AMD EPYC VM. So do 50,000 seeds from 1,000,000, which had never been run. A code change shifts what each seed does, so each run explored new schedules. The two most
serious bugs each appeared once in more than 200,000 earlier runs of a seed, so rarer ones probably remain.

## Where the checker was wrong

- It took a replica for finalized by its file name. A power loss can undo that rename, and the header decides.
- It missed a power loss that was followed by a start within the same step, and so held a flush to a promise that it does not have.
- It called a copy needless after a raise of the target or a short truncation. The design counts both as witnessed.
- It counted a replica whose deletion a power loss had undone, which no server could know about.
- It took only append replies as acknowledgements, and so saw two commits in 100,000 seeds late. After a reconnection the writer
  also uses the durable position in a node's report.
- Its reader took an open block for empty when no listed node had it. The storage node allows that answer only for a block with
  no recorded bytes.
- It expected empty disks at the end. A power loss can leave two files of one block, and a node ignores the second until it
  restarts. That leak is accepted, because a node destroys nothing on its own (I10).

## Planted bugs

`bin/keelfs-simulate plant-bugs` compiles one wrong edit at a time outside the checkout. The first run caught 13 of 17 within
4,000 seeds each. The misses were worth more than the catches:

| Missed | Why | Change |
| --- | --- | --- |
| A storage node accepts an old epoch | The deposed server had closed its connection, so the result was never delivered to the observer. | Observe results as they are sent. Delay a server's orders across a failover. |
| Recovery takes an unreachable member for empty | It needs several storage nodes to fail differently at once, and any power loss excused any loss of flushed bytes. | Add such an outage. Excuse the loss only if no member kept its data. |
| A journal node votes with an empty disk | The edit cleared a flag in only one of the places that set it, and the bug needs three faults in the right order. | Edit the vote itself. Add that sequence as one fault. |
| A journal node accepts an old epoch | Still missed in 3,500 seeds, as is a variant that hides the newer promise in the reply. The writer checks the promise in each reply and in each node report, so one edit leaves a defence in place. | Replaced by "an election adopts any log". |

All 17 are now caught. The seed is the first failure of a run from seed 0 on four threads, at 3a2c99c;
all are also caught at bac05a1.

| Planted bug | Seed | Caught by |
| --- | --- | --- |
| The journal skips its sync | 5 | Progress: a journal node cannot recover |
| A minority of the journal commits | 2 | I1: acknowledged before the commit |
| An election adopts any log | 5 | P1: a committed record is replaced |
| A journal node votes with an empty or old disk | 124 | P1: a committed record is replaced |
| Replies do not wait for the commit | 1 | I1: acknowledged before the commit |
| Reads do not wait for a journal round | 2 | I1: an open matches no committed state |
| Orders do not wait for the commit | 2 | I8: a copy that the committed log does not justify |
| A retry runs again | 0 | I4 |
| Safe mode allows changes | 17 | P2 |
| A checkpoint omits the leases | 0 | I1: an open matches no committed state |
| A stale replica counts | 1 | I7 |
| A trim skips the survivor check | 45 | I9 |
| Repair ignores the roster | 9 | I8 |
| Recovery takes an unreachable member for empty | 3,387 | P1: closed below the acknowledged length |
| A storage node accepts an old epoch | 54 | I9 |
| A replica is not synced | 0 | I5 |
| A replica's directory entry is not synced | 3 | I5 |
