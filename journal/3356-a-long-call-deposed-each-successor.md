# Bug: a long call deposed one server after the other

Found by an independent tester (a model).

**Symptom.** The router repeated the call that had deposed the active. The successor stalled on it, and handed back: six failovers in 17 s.

**Cause.** The back-off of handovers starts at 1 s, so only a shorter call could end at the second server.

| Option | Verdict |
| --- | --- |
| The router does not repeat the call | The client does |
| The successor refuses the call | A legal call would fail on a slow machine, and a record that has committed stalls the standby anyway |
| Any stuck thread is tolerated after an election | A blocked thread has nothing to do with the call, and must still hand over |
| A busy thread is tolerated for 64 s after the predecessor's was busy | Chosen. The call ends at the second server. |

**Cost.** An endless loop in those 64 s moves the role only at their end. The server's health has a new flag, which the previous release ignores and never sets.

**Test.** `ImpairedActiveTest.successorFinishesTheLongTaskThatDeposedItsPredecessor`. The simulator got a processor clock for it.
