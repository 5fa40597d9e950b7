# A refused append replaced its members without end

**Found by** an independent tester (a model).

**Symptom.** An append with `dfs.checksum.type=NULL` never failed, and the nodes copied 780 MiB in 45 s for a file of 1 MiB.

**Cause.** A regression from [0677](0677-second-rolling-restart.md), which offers excluded nodes again. Hadoop's client ends a failing setup only when it gets no replacement.

**Fix.** The active server gives 16 replacements for one generation stamp. A setup that succeeds commits a new stamp.

**Test.** `WriteCallsTest.limitsTheReplacementsOfAPipelineWhoseSetupKeepsFailing` failed without the fix. In the tester's script the append now fails after 1.9 s.

**Cost.** Such an append still copies its block up to 16 times.
