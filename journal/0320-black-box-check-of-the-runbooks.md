# The black-box check of the runbooks, and of the final code

[0220](0220-black-box-check-with-synchronized-clocks.md) ended with a list of promises that no black-box run had tested. This check
tests most of them, and then repeats the full fault mix on the final code. The checker's author and its reviewer were different
models, and the author wrote none of the code under test.

In the recorded runs, no cluster lost saved bytes, returned a wrong byte or broke linearizability. Yet **neither run on the final servers passed the
checker**. Run 16 missed P5's formula on small blocks. Both had a few flagged copies, and an error in our set-up spoiled the start of run 17.

## Checker changes

| Change | Effect |
| --- | --- |
| The repair deadline also applies while a whole rack is down | Stricter |
| New fault kind `DECLARED_LOST` | It justifies copies from the command on, and its deadline has no absence timeout |

Runs 14 to 17 were judged by that checker. One later change is more lenient: a restarted node counts as absent until 2 s after it logs its
inventory, if that is later than the usual 5 s. On two saturated cores, two nodes in `BlackBoxIT` took 8.6 s to start and were rightly declared
lost. We reviewed the change, and checked that history again: 3 violations before it, none after.

## Set-up

Twelve virtual machines of 1 to 4 cores, with the plain and extended cycles, the operator phase and chrony of 0220. The cycles now
include one-way partitions, and up to 7 planned failovers to a successor that is being paused. Three phases are new, all under load:

| Phase | What happens |
| --- | --- |
| Loss | A node is killed and declared lost. A rack is down for 48 s. A journal node and a metadata server lose their disks and stay down, another journal node restarts, and `trust-journal` ends the outage. Two backups and three trash restores run meanwhile. |
| Restore | In manual safe mode, a backup is taken and restored over empty disks on every journal node and metadata server. No change is given up, so the history must stay linearizable. |
| Safe mode | 100 s of manual safe mode, with no fault |

A restore that gives up changes is outside the checker's model. So eight scripted *drills* follow the runbooks, on new clusters of
12 storage nodes in 3 racks and without background load. They compare every byte with a local copy. The scripts are not in the repository.

## Runs

The fault counts leave out clock jumps and the rolling restart.

| Run | Commit | Phases | Minutes | Faults | Calls | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 13 | `1ccb7da` | Plain, with 13 one-way partitions. `Content.BLOCK_BYTES` was changed to 2 MiB, and the think time to 100 ms. | 8 | 69 | 122,000 | No violation |
| 14 | `6bba42e` | Loss, plain, loss; replication 1 to 3, no destroyed storage disk | 15 | 76 | 762,000 | No violation |
| 15 | `5e9386d` | Restore, twice | 3 | 4 | 176,000 | No violation |
| 16 | `569d48c`, the final server code | Loss, plain, extended, restore, plain, extended, operator, rolling restart | 40 | 359 | 2.01 million | **Failed**: 1,225 late repairs and 2 flagged copies |
| 17 | `5d10e4e`, which changes only the client configuration | Safe mode, plain, extended, restore, extended, operator, rolling restart | 32 | 279 | 1.51 million | **Failed**: 5,402 findings from the set-up error, and 3 flagged copies |

## Findings

| Where | Finding | Outcome |
| --- | --- | --- |
| Drill | `restore-trash` failed without a reason after a second restore, and on 5 of 12 nodes after a rollback to old disks. `fsck` then listed blocks in the trash as lost. | Fixed: [0330](0330-review-of-the-operator-paths.md) |
| Drill | A file that was appended to after the backup lost the backup's last block | Fixed: [0300](0300-blocks-appended-after-a-backup.md) |
| Run 14 | An active without a journal majority answered no status call, and its status page and metrics hung | Fixed: 0330 |
| Run 16 | Four flushes and closes failed after 55 s of safe mode. The checker excused them, because the restore overlapped them. | Fixed in the client configuration: [0301](0301-flushes-in-a-long-safe-mode.md) |
| Run 16 | 1,225 blocks were repaired late. A dead node's only rack peer had to take 7,466 small copies, at 560 a second. It finished 33.4 s after the kill, against a stated 30.9 s. | Not fixed. It is P5's stated exception for small blocks, and [0130](0130-black-box-checks-and-runs.md) predicted it for a longer run. The manual's rate was too high. |
| Run 16 | A block got a fourth replica. Its first copy succeeded, but a one-way partition lost the result, and the server ordered another when the target was silent. | Allowed, since the server saw the deficit arise. The manual now says so. |
| Run 17 | Two such copies of one block, ordered by a new active that could not hear the first two targets | The failover case that P5's text states |
| Runs 16, 17 | One flagged copy in each went to a node whose volume had been removed at most 0.5 s earlier | The checker's error: it learns which replicas are gone only at the node's next start |
| Run 16 | A deposed server that was cut off showed a rollback in its status. Nothing was journaled. | Documented |
| Drill | An added metadata server cannot be a failover's successor until the others restart | The runbook |
| Drill | After restoring one backup and then a newer one, a block that lease recovery had changed in between was lost, and reported as such | The runbook. Its replicas belong to a history that the newer backup does not know. |

In run 16 the other three losses of one node put 1,446, 2,021 and 3,278 copies on one node, at 620, 1,020 and 360 a second. The last
ended about a second before its deadline. Run 17 met every deadline, but it had fewer blocks, so it does not cancel the miss.

### The set-up error in run 17

We started the recorder before the servers were replaced. For about 15 s it wrote to run 16's cluster, which was then erased, as the block
ids and the new servers' start times show. The checker rightly reported those files as lost. Without the 77 files and 25 directories that had a
call before the new servers started (1.3% of the calls), the unchanged checker reports the 3 copies and 5 missing directories. Those five were made
before the last of the 25, by a call that is not recorded, and had no call until the final listing. The run was not repeated, and its figures
below are of the reduced history.

## Promises

| Promise | Run 16 | Run 17 |
| --- | --- | --- |
| P1: changes survive, and a retry takes effect once. Answered namespace calls that are linearizable: | 1,157,000 | 813,000 |
| P1: saved bytes survive every lease recovery, and a final read of every path | Yes | Yes |
| P1: closed blocks with their minimum replica count | 48,100 | 35,348 |
| P2: manual safe modes in which no change was evaluated, and calls refused | 13 and 4,056 | 21 and 6,634 |
| P2: the error is retryable | **4 calls timed out** | 8 calls waited 102 s and succeeded |
| P2, P3: safe modes with no fault near, in which reads worked and no order arrived | 4 | 4 |
| P3: copies checked, and flagged | 44,883 and **2** | 19,644 and **3** |
| P3: deletes of excess and stale replicas, all justified | 35,998 and 120 | 16,165 and 38 |
| P4: answered reads of files, none stale | 411,000 | 333,000 |
| P5: blocks that needed repair before a deadline, and were late | 15,956 and **1,225** | 5,698 and 0 |
| P5: leaves of safe mode, all in `admin audit` | 13 | 21 |
| Blocks of decommissioned nodes that had their target elsewhere | 12,072 | 4,420 |
| Calls with no unplanned fault near, none of which failed | 402,000 | 401,000 |
| `admin failover --to` with a paused successor: exit 0, and exit 1 | 14 and 5 | 11 and 4 |

In 3 of the successful handovers of each run, the successor became active before any handover was logged, which made the command fail in
0220. After every exit 1, the other server was active, except once, when the successor was elected 2 s after the command had ended.

| Fault | Run 16 | Run 17 |
| --- | --- | --- |
| Power loss of every server, a journal majority, a rack, one node | 11, 14, 7, 6 | 12, 11, 7, 7 |
| Kills, pauses | 89, 84 | 53, 57 |
| Partitions, and the one-way ones among them | 43, 22 | 31, 20 |
| Empty or old disks, corruptions | 24, 4 | 22, 3 |
| Full disks, slow disks | 14, 9 | 14, 3 |
| Planned failovers, clock jumps | 34, 40 | 32, 50 |
| Largest clock offset outside a jump | 9.5 ms | 2.7 ms |

Only journal nodes exited by themselves, when their disks were full. Besides the 4 timeouts, 44 calls of run 16 and 30 of run 17 failed during faults.
All but three ended within 45 s of a power loss of every server. Those three were two reads, of which we traced one to the kill of two of its three
holders, and a truncate for which too few nodes copied the block.

## Drills on `5d10e4e`

| Promise | What was seen |
| --- | --- |
| A backup can be restored, also twice | Files that were deleted, overwritten, renamed, truncated, appended to or lowered in replication had the backup's bytes again, also after a failover and a restart of everything. An open file had at least its saved bytes. |
| `restore-appended` takes no bytes from another history | Right bytes after append, truncate and append; after append and delete; and after different appends under two restores. One block stayed lost, as above. |
| A rollback is detected | With old disks on every journal node there was no election, or safe mode held if the servers' disks were empty or old too. The right disks brought every file back. |
| One journal disk is enough for a backup | Every file came back. |
| A rack gets the longer timeout | No copy after 38 s, with timeouts of 15 and 45 s. After 56 s, one copy for each of 134 blocks. |
| More than a third of the nodes are declared lost only by an operator | No order in 55 s. `declare-lost` repaired every block within 10 s. |
| `declare-lost --blocks` | It ended the wait for coverage, and the files were readable again when their nodes returned. It closed an open block with one restarted member at its saved length. |
| Leases expire | A dead writer's file closed at its saved length after the hard limit, but not in safe mode. A live, idle writer kept its lease. Another client could append after the soft limit. |
| `trust-journal` | No election before it, and every file after it. There was none when a trusted node had an old disk. |
| A journal node can move, a server can be added, and a disk replaced | Every file was intact. |
| A full volume beside one with space | No write or append failed, also after a restart. |
| A hung pipeline member is replaced | A 30 MB write took 26 s. With Linux's default `net.core.wmem_max` it was still stalled after 100 s, as 0301 expects, and finished when the node resumed. |

The drill for journal machines failed three times through errors in its script, and passed once they were corrected.

When the rack returned, its first nodes received about 65 copies that the others then made unnecessary. With as many racks as
replicas, the rack rule acts as soon as one node is back, and the rest are still declared lost.

## Not tested

- Torn sectors, five journal nodes, and a move of a metadata server to another host name.
- Blocks above 2 MiB under faults, apart from the hung member. Blocks above 64 KiB and replication below 3 ran under faults only on
  earlier commits, the latter without destroyed disks.
- A restore that gives up changes, or a rollback, together with other faults.
- Replacement by new machines. These runs emptied the disks instead.
- The checker's blind spots in docs/testing.md.
