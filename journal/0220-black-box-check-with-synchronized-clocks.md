# The black-box check with synchronized clocks

The last run of [0130](0130-black-box-checks-and-runs.md) had 10 findings that we blamed on a drifted clock, and it left several
promises untested. This check repeats it with a time daemon, and adds those cases. The checker's author and its reviewer were
different models, and the author wrote none of the code under test.

## Checker changes

| Change | Effect |
| --- | --- |
| New finding `DECOMMISSIONED_NODES_ARE_REDUNDANT` | Stricter |
| A read may no longer mix the blocks of an overwritten file and its successor | Stricter |
| Maintenance and decommissioning must fail no call. Neither maintenance nor a full disk justifies a copy; draining does. | New fault kinds |
| No repair deadline applies while a node is in maintenance or has a full disk | New fault kinds |
| The minimum replica count is 1 at replication 1 or 2 | New workload option |

The reviewer found that a later, lower replication would have excused a close on one node, which is fixed. The 250 ms clock
tolerance and the repair deadline are unchanged. Clock jumps are not recorded as faults, so they excuse nothing.

## Set-up

Twelve virtual machines and the 450 s cycles are as in 0130. The additions are:

- chrony on every server, with the clients' machine as its source. A separate probe measured each offset every 3 s.
- Three volumes on three of the six storage nodes. They share one disk.
- *Extended* cycles: up to 7 full disks of 6 to 12 s on all three kinds of node, one volume removed under its running node, and
  clock jumps of 5 to 20 s on metadata servers and journal nodes (±30 s, ±1 hour, −1 day, +30 days).
- A 210 s *operator phase*: two nodes are stopped in maintenance for longer than the absence timeout, and two are decommissioned,
  stopped and brought back. One of each overlaps kills of both metadata servers.

## Runs

The fault counts leave out clock jumps and the rolling restart, which ended every run.

| Run | Commit | Phases | Minutes | Faults | Calls | Largest offset | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | `2274d01` | Operator, 2 extended | 20 | 178 | 1.15 million | 3.3 ms | **Failed**: 3 needless copies, 237 failed calls, and a safe mode without reads |
| 9 | `f5b6f18` | Plain, operator, plain; replication 1 to 3, no destroyed storage disk | 20 | 122 | 955,000 | 3.3 ms | 18 findings, all allowed; see below |
| 10 | `907a0b3` | 1 extended | 9 | 69 | 408,000 | 2.3 ms | **Failed**: 10 failed calls |
| 11 | `5b80c52`, the final server code | Plain, extended, plain, extended, operator | 35 | 320 | 1.39 million | 2.7 ms | **No violation** |

No run lost saved bytes, read a wrong byte or broke linearizability.

| Finding | Cause | Fix |
| --- | --- | --- |
| Run 8: a new active copied blocks that had their target | It had been partitioned for 5 s while its predecessor repaired them. It was elected when the partition healed, and ordered copies 1.2 s later, before its report streams had resumed. | [0201](0201-a-barrier-before-repair.md). Run 10 cut the power of one server six times at the end of the other's partition, and no copy was flagged. |
| Run 8: reads and writes failed while the active's clock was a day behind | Its block tokens had already expired on the storage nodes | [0241](0241-tokens-and-clock-jumps.md) |
| Run 10: the same, for half a second after the jump | The nodes learned the server's time only with the next heartbeat | The same entry. No call in run 11 failed that way, with at least 3 such jumps on the active. |
| Run 9: 18 calls failed in maintenance or the rolling restart | Each was on a file created with replication 1, while a storage node was stopped | None: the runbook states it. The checker does not know the exception. |
| The runbook said that a failed volume is repaired after 10 minutes | It is repaired at once, as run 8 showed | The runbook |

In run 10 the provider lost one journal machine during the rolling restart. Its fault log went with it, so the checker excused
nothing on its account, and the rolling restart got only as far as the metadata servers.

## Run 11

| Fault | Count | In run 7 |
| --- | --- | --- |
| Power loss of every server, a journal majority, a rack, one node | 14, 18, 5, 18 | 12, 18, 4, 18 |
| Kills, pauses, partitions | 70, 67, 33 | 64, 54, 27 |
| Empty or old disks. Three were new machines, one of each kind, and in run 11 two were single volumes. | 32 | 24 |
| Slow disks, corruptions | 14, 4 | 16, 4 |
| Manual safe modes, planned failovers | 15, 12 | 17, 13 |
| Full disks, maintenance, decommissioning, clock jumps | 14, 2, 2, 39 | None |

Offsets from the clients' clock were at most 0.6 ms before the first fault, 2.7 ms during the run (7.8 ms with half the probe's round
trip), and 0.2 ms after it. Samples within a deliberate jump are left out. Partitions and slow disks were timed by the injector's
own clock, which chrony did not control. One journal node exited when its disk was full, as documented, and started once there was
space. No other process exited by itself.

| Promise | Evidence |
| --- | --- |
| P1: acknowledged changes survive, and a retry takes effect once | 779,000 answered namespace calls are linearizable, final listings included |
| P1: saved bytes survive | Every lease recovery, and a final read of all 5,942 paths |
| P1: minimum replica count | 33,405 closed blocks |
| P2: changes are refused, reads work | In 15 manual safe modes, 3,433 calls were refused and no change was evaluated. Reads worked in all 4 with no fault near. |
| P3: no order in safe mode | The same 4 |
| P3: no needless copy or delete | 25,887 copies, and 17,318 excess and 10 stale replicas deleted |
| P4: no stale read, and no stream that continues in another file | 266,000 answered reads of files |
| P5: repair time | 5,545 blocks needed repair before a deadline |
| P5: leaving safe mode is logged | `admin audit` lists all 15 leaves |
| A decommissioned node is redundant | 7,711 blocks on the two nodes |
| Planned actions fail no call | None of 303,600 calls with no unplanned fault near failed |

In faults, 43 reads of 4 files and 8 stream calls failed. The 4 files were open in a power loss of every server, and so were the 7
streams that we traced. 0130 explains why both are allowed.

## Two tests after run 11

The largest repair in run 11 put only 1,862 copies on one node, against 6,038 in run 7, so it did not test P5's margin. We therefore
paused the fullest node, with 6,255 replicas, under the same load. One node took 5,570 copies at about 860 a second, and the burst
ended 27 s after the pause, against a stated time of about 31 s. The limit for small blocks in docs/repair.md still holds.

We then moved three storage nodes' clocks 30 days ahead for 20 s, and 30 days behind for 20 s. No client that retries got an error
in either test. The checker judged neither, since it needs the whole history and the storage nodes' clocks.

## Run 12: the retry in `admin failover`

The command [began to repeat its request](0212-a-handover-that-loses-its-election.md) after run 11, so we ran one plain cycle with
extra planned failovers, and the rolling restart, on `ab523f7`. The unchanged checker found **no violation** in 10 minutes, with
452,000 calls and 79 faults. Clock offsets were at most 3.4 ms. Nine faults were power losses; two of those reached every server,
within 1.6 s.

Eleven planned failovers completed, and one more in the rolling restart. In seven we paused the successor. In six of those, the
audit log shows a second request, and the successor then became active. The pauses count as faults, so the checker would have
excused a failed call near them.

Six other commands exited with 1. Five found no ready standby during a fault. In the sixth, the paused successor won an election
while the command ran, before any handover was logged. The command printed `the successor must be another metadata server`,
although the requested server was active. That misleading error is not fixed.

## Not tested

- By this check: backups, rollback, `declare-lost`, `trust-journal`, one-way partitions, torn sectors, an absence of a whole rack
  beyond its timeout, and lease expiry.
- One full volume beside others with space, and blocks above 64 KiB.
- Replication below 3 on the final code, or with destroyed disks.
- The checker's blind spots in docs/testing.md. One of them can hide needless copies of the kind that run 8 found.
