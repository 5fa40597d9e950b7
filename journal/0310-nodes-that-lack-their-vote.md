# Nodes that lack their vote

## Problem

An election may count a journal node that does not vote against the minority that can have lost data, and then trust the other
disks ([0211](0211-a-stale-report-in-an-election.md)). That rule had no model and no test with five nodes. It rests on two
assumptions, and checking it showed that the code broke both. Each break could lose a committed record within the fault model.

## A node without a vote is damaged

One of about 120,000 new seeds of the journal simulation (313,000,009,052 on 9239d9a) ended with three of five nodes waiting for
admission. It is the stale mark of 0211 with one more step:

1. Node C promises an epoch to a candidate that fails, and returns with an old disk that lacks the promise.
2. The writer admits C, so its disk is intact again.
3. C restarts, and no longer knows that it was admitted.
4. The candidate's mark arrives. C concludes that its disk is old, and stops voting.

The seed showed only an outage. But if A now has an old disk and B lags, a candidate takes C for the one damaged node, and A and B
elect it without C's last records. `DiskLossTest` scripts that with three nodes, and lost the record before the fix.

| Option | Verdict |
| --- | --- |
| Save the admission | It cannot tell a promise that was forgotten before the admission from one forgotten after it: the failed candidate's epoch is above the admitting writer's. |
| Give each admission a number, and put it in the marks | A new format, for a check on which safety does not depend |
| Only renew the promise (chosen) | Removes a rule. A restarted node stays unverified in any case, and `journal.pml` lets a mark arrive late or never. |

A log that ends before its mark still stops the vote. That is proof, because an admitted node has every earlier commit. The price
is outside the fault model: after `admin trust-journal`, or with a majority of old disks, a disk is no longer exposed if its mark
shows a later promise but no later commit.

## A node that regains its vote and loses it again closes its connections

0211 noted that a node which repairs one damaged record and then finds another escapes the argument, and left it. The new model
loses a record that way with five nodes. E reports its first damage, repairs it, and stores the record with A and D. A returns with
an old disk, and D finds damage. The candidate asks D and E. D answers and repairs its log, and only then E finds new damage and answers.
Both are excused, although they never lacked their votes together.

A read that finds uncommitted damage now closes the node's connections, as the start of a recovery does. We did not script the whole
loss; a test asserts the close. The journal simulation had damaged only stopped nodes, so it now also damages a running node's last
records before an election. 500 seeds reach the new code 23 times.

## The model

Successive disk faults on any node would not fit into `journal.pml`, which has 55 million states with one. `election.pml` keeps one
record and one election, and has any number of faults. It sorts the nodes after each step, because they are interchangeable. A first
version also tracked whether the candidate had noticed a closed connection: 88,000 states with three nodes, and unfinished after three
minutes with five.

| Nodes | Rule removed | Result | States |
| --- | --- | --- | --- |
| 3 | None | Holds | 6,878 |
| 5 | None | Holds | 1.4 million |
| 3 | Ask again after the promises | Record lost | 3,273 |
| 5 | Ask all non-voting nodes at one moment | Record lost | 1.8 million |
| 5 | Close the connections at damage | Record lost | 179,000 |

It takes the first assumption as given, so it could not have found the first bug. It also has no second candidate.

## Tests that fail without their rule

| Temporary edit | Fails |
| --- | --- |
| Excuse a node on its last report | Both safety cases of `FiveNodeElectionTest`, and the three-node case of `WitnessTest` |
| Ask each non-voting node as soon as it reports | Only the five-node case with one disk fault after the other |
| List the trash for each restored replica | `TrashRestoreTest`: 1,325 listed names instead of 50 |

The second five-node case first passed with its rule removed. The candidate's dial to a partitioned node outlasted the other
node's report, so the election never reached the step under test. The node is now stopped instead.

## Runs

All seeds were new, and ran on separate virtual machines. *Biased* runs skip seeds, so that the failover, lease recovery, restart and
append profiles and the seeds with 48 faults are more frequent.

| Commit | Run | Result |
| --- | --- | --- |
| 1ccb7da | 87,000 biased seeds of the whole system, and 51,000 of the journal | All pass |
| 1ccb7da | `model/check`: the 30 cases of the two older models, which have not changed since | As expected |
| 9239d9a | 70,000 seeds of the journal | The failure above |
| 6db853f | 15,000 biased seeds | All pass |
| 9b0c86b | 102,000 seeds of the journal | All pass |
| 569d48c | 60,496 seeds of the whole system and 89,427 biased ones: 12 billion steps, 3.3 million faults | All pass |
| 569d48c | 143,758 seeds of the journal | All pass |
| 569d48c | `plant-bugs` | 26 of 26 caught, the rarest after 3,820 seeds |
| 569d48c | `model/check election`: the 5 cases above | As expected |
| 569d48c | `bin/test` on 2 cores and 24 GiB, without Chromium, while simulations kept the machine's other 4 cores busy for 25 minutes | Passes in 34 minutes |
| 5d10e4e | The same with the other cores idle, 35 minutes | Only `BlackBoxIT` fails, with a false alarm ([0311](0311-receiving-small-copies.md#a-false-alarm-in-the-black-box-checker)) |
| 5d10e4e with the corrected checker | The same for the static checks, the checkers' unit tests and `BlackBoxIT` | Passes |

The whole-system seeds did not find either bug, and the first had escaped every earlier run. So these runs do not show that none is left.
