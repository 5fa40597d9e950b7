# The largest concat deposed the active server

**Found by** a developer (a model), by reading ([3353](3353-a-concat-searched-every-rename.md)), and then reproduced.

**Symptom.** A concat of 9,999 files with names of 190 bytes, in a snapshot, caused a failover and took 1.4 s. The servers ran with only the C1 compiler.

**Cause.** The record is linear in its sources, and took longer than the watchdog's 0.31 s. The successor has to apply the same record, so the handover gained nothing.

| Option | Verdict |
| --- | --- |
| Several records | Against I3: a failover between them would leave half a concat. |
| Cheaper rows | Most accesses compare names in two treaps. A faster comparison would only move the limit to a slower machine. Not tried. |
| A longer timeout for every task | An endless loop would be detected later. |
| The task's time limit grows by 0.15 ms for each source | Chosen. It also covers the completion of an S3 upload, and the standby. |

The same call now takes 0.64 s, with no failover; each ran once.

**Cost.** Other changes still wait for that record. An endless loop inside it is detected after up to 1.8 s.

**Test.** `ThreadWatchdogTest.extendsOnlyTheTaskThatWasGrantedTime`. `TaskBudgetTest` checks the count of sources.

## The limits that the test of row budgets covers

It has new cases for the largest file between snapshots, the deepest path with a quota and a full ACL at each level, 100,000 quotas and owners, and an object of 10,000 parts. None exceeded the budget.
It does not reach the totals that need gigabytes: inodes, blocks, attributes, distinct ACLs, what snapshots keep, 100,000 snapshots, and open files. Nor does it cover volumes or tokens.
