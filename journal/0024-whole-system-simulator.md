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
| 40,000 | A delayed heartbeat of a dead process overwrote that of its replacement, whose new volumes were then never registered. | Check registration against the last heartbeat of any connection. |

## Where the checker was wrong

- It took a replica for finalized by its file name. A power loss can undo that rename, and the header decides.
- It missed a power loss that was followed by a start within the same step, and so held a flush to a promise that it does not have.
- It called a copy needless after a raise of the target or a short truncation. The design counts both as witnessed.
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

