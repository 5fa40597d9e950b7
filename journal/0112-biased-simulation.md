# Aiming the simulator, and what it then found

## Problem

Two bugs that lost data in lease recovery had each shown once in more than 200,000 seeds
([0024](0024-whole-system-simulator.md)), so rarer ones were likely. Each needs an open block, one damaged member and two members
that stay away past the lease, and faults on random nodes at random times seldom line up like that.

## Changes

- A seed draws a profile, which weights its calls and fault kinds. Half as many other fault kinds are enabled, and some seeds use
  only two files, which lets more damage stay within the fault model.
- Two thirds of the faults wait for one of the profile's events, such as a fence order, and hit the nodes that take part.
- One fault damages a member of a real pipeline and fails the others. In a third of the seeds, faults are long.
- Writers die between two members of a packet, and between the steps of a pipeline recovery.

We did not measure these one by one. Together, with the two old bugs planted again:

| Bug | Seeds per hit before | With profiles | After a second round on the pipeline fault |
| --- | --- | --- | --- |
| Recovery takes a lost member for empty | Over 200,000 | 2,500 (4 hits) | 340 (5 hits) |
| Recovery commits below the minimum count | Over 200,000 | 440 (10 hits) | 270 (5 hits) |
| Recovery trusts a single restarted member (new) | Never seen | 40,000 (2 hits) | 5,000 (4 hits) |

The last column is on the fixed code, where the first two edits also remove the new protections, so it flatters those rows.

## Bugs found

Each has a regression test.

| Seeds per hit | Bug | Fix |
| --- | --- | --- |
| 40,000 | The only member that answered had an old disk, and the others were declared lost. Recovery closed the block at the old length, which made the complete replicas stale (P1, I2). | Without a member that has stayed up, recovery needs two answers. |
| 20,000 | With the other members lost and no spare node, recovery committed one replica. It was corrupt, or became so, and the good ones were stale when they returned (P1, I2). Four seeds failed like this; we traced two. | The exception is gone: recovery always reaches the minimum count. |
| 60,000 | A lagging standby received a volume's reports, and then replayed the volume's earlier loss and return. It took the purge for a loss of those newer replicas, and copied healthy blocks after its promotion (I8). | A purge is evidence only while the volume is still lost or failed. |
| Seen once | An append chose a replica whose trim the server had not seen finish, because the survivor was silent. No member then had the block, so the file stayed open and unreadable for good, although the survivor was intact (P1). | If no member has a usable replica and the stamp has not changed, recovery fences the other finalized replicas. |
| Seen once | A starting server held a node's snapshot until it had the roster, and replayed a later close first. It did not await that member, which had been cut off since, and copied the block after its promotion (I8). | Keep the members of a replayed close, and await each once it has reported. Awaiting all at once counted unreported members twice, and delayed real repairs in four tests. |
| Seen once | After a reconnection, a deposed writer counted the log of a node that had promised a higher epoch. That seed lost nothing, but it is figure 8 of the Raft paper: the node may have the record only by adoption, and a later election can replace it. | Such a report counts for nothing. |

The first fix has a price. A file stays open if one restarted member is left and the others are gone for good, and its last
block is not repaired meanwhile. Needing every member would have stopped recovery after any power loss that killed one storage
node; two answers tolerate one bad disk, which is what replication 3 promises elsewhere. `admin declare-lost --blocks` ends the
wait.

## Accepting an old epoch

Two planted edits had never been caught: a journal node that stores an old epoch's batch, and one that hides its promise in the
reply. They are not equivalent mutants. The first lets a delayed batch truncate acknowledged records that the node does not yet
know to be committed. The second lets a deposed writer confirm a read. Each needs several further faults within milliseconds to
reach a client, so `JournalFenceChecker` now asserts the rule where it applies, from the messages alone. They are caught within
100 and 10 seeds.

"A journal node votes with an empty disk" went the other way. With [witnesses](0110-witnesses.md) it escaped 10,000 seeds,
because they also cover an empty disk. The rule stays, since an operator can waive the witnesses, and the same checker asserts it.

## Where the checker was wrong

- Every simulated open asked for block tokens, so none took the concurrent read path. Two planted bugs there looked caught, but
  at a seed that failed without them too. `plant-bugs` now runs the failing seed on the correct code, and clients also list.
- It took a block's first flush for acknowledged when the pipeline had it. Hadoop's client then still calls the server, which
  refuses a writer whose lease has ended.
- It called a copy needless when the server had seen an excess replica lost while another holder was unreported. The design
  counts that as witnessed.
- It counted a copy of a truncated prefix that finished after the truncation had committed without it, on a node that was cut off.
- It expected a damaged log range to be repaired after the peers had trimmed it. The range stays until the node's own trim.
- It did not empty a journal directory whose one state file was torn and whose other was corrupt, as an operator must.

A reader who had not written these changes went through those of `DiskChecker`. It is stricter about duplicate files. It is less
strict in two narrow cases: it allows a copy of any over-replicated block with a lost holder, even if no other holder is
unreported, and of a truncated prefix on a node that the truncation left out. The other corrections had no second reader.

## Final runs

All ran on separate 8-vCPU virtual machines, at 55 to 100 ms a seed on each core.

| Commit | Run | Result |
| --- | --- | --- |
| 57a3fbd | 120,000 new seeds from 127,000,000,000: 6.3 billion steps, 1.7 million faults | All pass |
| 57a3fbd | `plant-bugs` | 26 of 26 caught |
| 57a3fbd (the same model files) | `model/check`, 17 minutes | 6 models hold, and 24 removed rules are each violated |
| 6740abc, before the last fix | 150,000 other seeds | All pass |
| 89ee32c | 20,000 seeds of the journal simulation | All pass |
| Just before 489ea1b | A million inputs of the new `checkpoint-layer` fuzz target | No finding |

Of the planted bugs, 24 were caught within 230 seeds. "Recovery takes an unreachable member for empty" took 2,072, and "recovery
trusts a single restarted member" 14,053, close to the default limit of 20,000; use `--seeds 100000` if it is missed.

The 150,000 seeds passed with the last bug still in the code, and three of the six bugs were each seen once in about 700,000 seeds.
So a clean run of this size does not show that none is left.
