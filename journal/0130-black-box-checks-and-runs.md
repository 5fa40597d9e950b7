# The second black-box check

The promises were listed again from the requirements and the manual, compared with what the checker tested, and tested on
separate virtual machines. The checker's author and its reviewer were different models, and neither wrote the code under test.

## Checker changes

**The repair deadline is the design's again:** timeout + 10 s + 1.25 × missing bytes ÷ (limit × running nodes). After a failed
run ([0082](0082-black-box-runs-on-separate-machines.md)) the checker had charged each replica 40 ms and counted one rack's
nodes. The same commit had moved the local run from three racks to five, which avoids the slow case. All three are undone.

**`54bbce2` was weaker in one case.** It judged a delayed copy by the generation that the order names, which is right, but did
not judge it at all if the history lacked that generation. Such an order is judged against the current generation again.

| Promise that had no check | New finding |
| --- | --- |
| P1: a closed block is on the minimum replica count | `CLOSED_BLOCKS_HAVE_MINIMUM_REPLICAS` |
| P2: the error in safe mode is retryable | `SAFE_MODE_REFUSES_CHANGES` also flags a rejection, or any error of a client that retries |
| P2: reads work in safe mode | `SAFE_MODE_SERVES_READS` |
| P3: safe mode sends no order | `SAFE_MODE_SENDS_NO_ORDERS` |
| A rolling restart or planned failover fails no call | `CALLS_FAIL_ONLY_IN_FAULTS` |

The fault model also names corrupt replicas and storage disks with old contents. No earlier run had injected either.

## Set-up

Twelve virtual machines of 1 to 4 cores: the clients, 2 metadata servers, 3 journal nodes, and 6 storage nodes in 3 racks. Round
trips took about 2 ms. The absence timeouts were 20 s, and checkpoints came every 8,000 records. A power loss dropped the data
disk's unsynced writes, but tore no sector; a loss of everything reached all 11 servers within 0.2 s.

A run is a number of 450 s cycles, and then a rolling restart of all 11 servers. A cycle has:

- 370 s of random, overlapping faults from two independent schedules. One kills, pauses and wipes processes, fails over and
  enters safe mode. The other cuts power, partitions the network and limits a disk to 50 operations a second.
- At fixed times: up to 120 corrupt replicas on one storage node, whose disk is wiped 50 s later; a wiped journal disk; and a
  storage disk and (from run 2) a journal disk that go back by 20 to 30 s.
- 4 s of manual safe mode, and 42 s with one storage node down, with no other fault.

The scripts that inject the faults depend on the machines' provider, and are not in the repository.

## Runs

| Run | Commit | Minutes | Faults | Calls | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | `769f1a7` | 9 | 61 | 540,000 | **Failed**: 3 reads failed in the rolling restart |
| 2 | `dab717e` | 24 | 192 | 1.18 million | **Failed**: 1,614 blocks were repaired late, and 8 reads failed with no unplanned fault |
| 3 | `b342911` | 16 | 134 | 771,000 | **Failed**: one read returned bytes that the file never had |
| 4 | `89ee32c` | 4 | | | Stopped unchecked, to test the fix for run 3 |
| 5 | `3e7c409` | 17 | 135 | 841,000 | No violation |
| 6 | `6740abc` | 18 | 132 | 600,000 | Stopped because the product changed again. No violation in the first 14 minutes, which the counts cover; no final reads. |
| 7 | `57a3fbd`, the final product code | 33 | 271 | 1.63 million | **10 findings as recorded**, from a drifted clock. None with the clocks corrected; see below. |

The fault counts leave out the 11 steps of the rolling restart. No run lost saved bytes or broke linearizability. Run 2 had the old
repair code, so it also shows that the restored deadline can fail.

| Finding | Cause | Fix |
| --- | --- | --- |
| Reads failed in a rolling restart, and at least twice with no restart | A new block's pipeline met the stopping node, or the file was overwritten and its replicas deleted under the reader | [0160](0160-reads-and-closes-that-failed.md) |
| Late repair | The rack rule sends about 80% of the copies to one node, which took 130 small copies a second | [0120](0120-small-block-repair.md); about 650 a second in run 5 |
| A read returned 11,093 bytes of a file that lease recovery had closed at 6,653. The last 100 were written after the close. | The first and last pipeline members were paused, and recovery fenced the middle one. When they resumed, it forwarded the old writer's packets before its own write was refused. The last member served them to a reader that had opened the file earlier. | A member writes a packet before it forwards it ([0160](0160-reads-and-closes-that-failed.md)) |

## Run 7

It had 52 power losses (12 of every server, 18 of a journal majority, 4 of a rack, 18 of one node), 64 kills, 54 pauses,
27 partitions, 24 empty or old disks, 17 manual safe modes, 16 slow disks, 13 planned failovers and 4 corruptions. Three of the empty disks
were new machines, one of each kind. No process exited by itself.

**The 10 findings.** The checker flagged 6 copies and 4 deletions, late in the run. It requires clocks within 250 ms, and nothing had
synchronized the machines for over two hours. Round trips after the run showed `storage-2` 282 ms behind the clients, and the other
storage nodes 97 to 235 ms. The report prints nine findings. All are on `storage-2`, 253 to 267 ms before the client call that justifies them:
a raised replication, a delete or an overwrite. With each storage log shifted by its node's measured offset, the unchanged checker reports nothing.
The run was not repeated with synchronized clocks. A second reader traced one of the ten findings and agreed: all three holders
logged the delete order before the client's overwrite began, and storage-2 logged the replica 21 ms before its file was created. The figures below are from the corrected logs.

| Promise | Evidence |
| --- | --- |
| P1: acknowledged changes survive, and a retry takes effect once | 917,000 answered namespace calls are linearizable, final listings included |
| P1: saved bytes survive | Every lease recovery, and a final read of all 6,841 paths |
| P1: minimum replica count | 38,081 closed blocks |
| P2: changes are refused, reads work | In 17 manual safe modes, 3,750 calls were refused and no change was evaluated. Reads worked in all 5 with no fault near. |
| P3: no order in safe mode | The same 5 |
| P3: no needless copy or delete | 29,187 copies, and 19,139 excess and 29 stale replicas deleted |
| P4: no stale read | 344,000 answered reads of files |
| P5: repair time | 13,977 blocks needed repair before a deadline. The largest repair put 6,038 copies on one node, and ended about 2 s before its deadline. |
| P5: leaving safe mode is logged | `admin audit` lists all 17 leaves |
| Planned actions fail no call | None of 209,694 calls with no unplanned fault near failed, including those in the rolling restart |

P5's margin is small because these blocks have at most 64 KiB, so their bytes add under a second to the deadline. One node took about
750 copies a second. At that rate a run that is a third longer would miss the deadline.

Not tested here: decommissioning, maintenance, backups, rollback, full disks, clock jumps, torn sectors, several volumes on a node, and
replication below 3.

## Calls that failed in faults

| Calls in run 7 | Cause | Verdict |
| --- | --- | --- |
| 16 of 123,000 stream calls | 13 followed the power loss of every server, and 3 the failure of three storage nodes | Allowed: Hadoop's client gives up when it has no usable pipeline member left |
| 43 of 344,000 reads, of 4 files | The files were open in a power loss of every server. In the two such cases of run 3 that we traced, every member had lost flushed bytes. Reads fail until lease recovery. | Allowed: the alternative is a shorter file than the recorded length |

Earlier runs had two more kinds. A read fails if its file is overwritten while it waits for a failed node, which P4 allows. In run 3, three stream
calls timed out after 50 to 60 s of back-to-back outages. That limit is the generated configuration's; Hadoop's default is 8 minutes.
HDFS was not run under these faults, so we have not measured whether it fails the same calls.
