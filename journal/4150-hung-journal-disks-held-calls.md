# Hung journal disks held calls without a limit

**Found by** an independent tester (a model).

**Symptom.** While the syncs of a majority of the journal nodes blocked, changes, lease renewals and `admin status` got no answer. Go and Rust would wait for good.

**Cause.** Rounds without records need no sync, so the server kept its majority, and its replies waited for a commit. A router limits only the calls that it holds, not those in flight.

| Option | Verdict |
| --- | --- |
| The router ends every call after 30 s | It would fail a long count of a large tree, and each retry would start it again. The server would keep every attempt. |
| A stall counts as a lost majority | Opens and stats, which work during the stall, would stop too. |
| After 10 s without a commit, the server refuses all calls that need one; after 28 s it ends the pending ones | Chosen (`CommitStallDetector`). It needs no new message, so routers of the previous release keep their 30 s too. |

Pending calls get the error of a lost majority, which leaves their outcome unknown, so I1 and I4 hold by the same argument. The status shows the role `NO_MAJORITY` and the last committed snapshot.

**Cost.** The status still waits during the first 10 s. A call that a router has held before the stall begins can take that much longer than 28 s.

**The first fix missed operator actions,** as another independent tester (a model) found. `dfsadmin -safemode enter` bypassed the refusal, hung, and took effect when the disks returned; `AdminDispatcher` now refuses actions while nothing can commit.
It also ended pending calls after 10 s, which slow disks can reach before every commit, so a call could be ended at each repeat. That was reasoned, not shown. With syncs of 4 s, 16 threads now complete 47 renames in 80 s.

**Test.** `CommitStallDetectorTest`, `PipelineTimeoutOutageTest.refusesOperatorActionsWhileJournalDisksHang`, `answersTheStatusWhileJournalDisksHang` and `refusesChangesAndServesUnaffectedQueriesWhileJournalDisksHang`. In the tester's script, the longest call went from 50 s to 30.0 s.
