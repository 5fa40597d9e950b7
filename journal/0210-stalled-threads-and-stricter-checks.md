# Stalled threads, and stricter checks

## Problem

Three bugs of [0112](0112-biased-simulation.md) were each seen once in about 700,000 seeds. We could run more seeds of the same
kind, or add kinds of fault. We did both, on separate 8-vCPU virtual machines.

| Simulator | Seeds | Distinct bugs |
| --- | --- | --- |
| Unchanged (2274d01) | 560,000 | 1 |
| With the additions below | The first 100,000 | 3 |

The unchanged simulator paused whole processes and blocked whole links, so a report thread never fell seconds behind the apply
thread, and a report stream never stalled while heartbeats went on. We added stalls of single threads and connections, slow
processors, exhausted file descriptors, old disks on metadata servers, clusters with one server, a safe mode threshold of 0,
maintenance, a manual leave of safe mode, trash restores, concat, false reports of corruption, and seeds with 48 faults.

We expected the stalls to find races. They found none: the bugs came from the single server and from the descriptors.

## Bugs

Each has a regression test. None lost a byte or gave a wrong answer.

| Seeds per hit | Bug | Fix |
| --- | --- | --- |
| Once in 100,000 | Most journal nodes restarted while the active kept running and some witness was missing. The nodes stayed unverified, because only an election uses the rule that every node has answered, and the active kept its epoch. The seed had one server that had lost its disk, but a standby that is down is enough: an outage without end, with every journal node up. | An active that reaches every node, and has had too few verified ones for an election timeout, ends its epoch. Any server may start an election at any time, so the model is unchanged. |
| Once in 560,000 | A journal node showed as voting 2 ms before it had saved that. It crashed, a second node's disk was replaced meanwhile, and two of three nodes never voted again. An operator who follows the runbook relies on that status. | The node votes only after the save. Delaying only its own status, as we first did, left out `admin wait-healthy`, which asks a server. |
| 50 | A replica's creation renamed a spare file and then found no descriptor to open it. The empty file stayed until the next restart. | It is deleted. |
| About 6,000 | A restore moved a file out of the trash and then failed to read it. The replica was neither served nor found by the next restore. | It goes back to the trash. |
| By reading | A restore listed the whole trash again for each replica, which is quadratic. | One listing |
| By reading | The members of a replayed close stayed in memory until their block was repaired or deleted. | A sweep of 200 entries every 20 ms, which stops when none is left |

## The checker's relaxations, read again

A model that had not written them compared each correction of 0112 with its justification.

| Relaxation | Finding | Now |
| --- | --- | --- |
| A damaged journal range may stay | Accepted any range once the peers had trimmed further than the node | Every peer has trimmed that whole range, and the node's checkpoint covers it |
| A block with a lost holder may be copied | Much wider than stated. A replaced disk stays lost in the roster, so every later block on that node was exempt from I8. | Only if the replica is on the lost volume, and a server that applies the loss lacks the report of another replica. This is the one check that reads a server's replica map. |
| A late copy of a truncated prefix does not count | Held for the rest of the block's life | A copy is allowed only if the committed members are short of the target |
| A first flush after the lease has ended is not acknowledged | Right for Hadoop's client, but it assumed the server's refusal | The writer makes the call, and the bytes count if it succeeds |
| A journal directory with damaged state files is emptied | Any damaged file on any tampered node | Only a state file's error, on a node where one was corrupted |
| A report counts as an acknowledgement from a node that does not vote | It makes more records committed, and so more that must survive | Unchanged |

Two older checks were also wider than the product. A node in maintenance now counts against repair. A block that needed recovery
or repair could close on one replica; it now needs its minimum count, at the end of a recovery too.

The stricter checks found no bug. They raised three false alarms, where they had counted the replica of a draining node or one on
an unregistered disk of a lost node. One more seed destroyed all three copies of a checkpoint chunk, because the injector took a node
with a corrupt chunk that it had not read yet for recovered. Such a node now stays in the damaged minority.

## Left alone

- Once a block has needed repair, further copies of it are still not judged.
- `duplicates` lists 11 identical pairs. They are constructor parameters, field lists, delegating methods and test set-up, with no
  logic in common.
- `HeapTableMemory` moved to the metadata module's tests, and the simulator has its own three-method `SmallTableMemory`. Sharing one
  class needs either a test jar, which builds that skip tests lack, or `TableMemory` in `keelfs-core`, which has no use for it.

## Final runs

Later seeds found two more bugs, one of which lost a committed record ([0211](0211-a-stale-report-in-an-election.md)). All runs were on
separate virtual machines.

| Commit | Run | Result |
| --- | --- | --- |
| 5b80c52 | 180,000 new seeds: 11.9 billion steps, 3.2 million faults | All pass |
| 5b80c52 | `plant-bugs` | 26 of 26 caught, the rarest after 3,820 seeds |
| 5b80c52 | 30,000 new seeds of the journal simulation | All pass |
| 5b80c52 without the fix for stale marks | 60,000 seeds with a temporary edit: the failover profile, 48 faults, five journal nodes in half | All pass |
| 5f5b24f | `bin/test` on 2 cores and 24 GiB, without Chromium and rclone | Passes in 20 minutes |
| 5b80c52 | The same on a slower machine, 33 minutes | `RollingRestartIT` fails ([0212](0212-a-handover-that-loses-its-election.md)) |
| 6091196 | The same for the static checks, the command's unit tests, `RollingRestartIT`, `OperatorCommandsIT` and `BlackBoxIT` | Passes |

SPIN was not run again, because the models have not changed.
