# `BlackBoxIT` failed on two cores, because a handover interrupted `admin checkpoint`

**Found by.** A developer (a model), in a run of `bin/test` on two cores.

**Cause.** 1.3 s into the checkpoint, the active server took its apply thread for stuck and handed over. The command failed with "the server was
deposed during the call", which ended the test before its checks. That round had 28 such warnings, most of them for a few hundredths of a second:
on saturated cores a thread can get no processor time for 250 ms, or wait for one that gets none. What this one waited for is unknown.

**Fix.** The command repeats its request, three times in all, if it fails and the epoch has changed. A second checkpoint does no harm. The needless
handovers remain, and no test or timeout changed.

**Test.** `CheckpointCommandTest`, which calls the new method and so was not run without it. On real processes, the command succeeded through
a pause of the active server during its checkpoint. `ThreadWatchdogTest.reportsNoThreadThatWaitsForAProcessorForOneTimeout` is expected to fail.

**Runs.** That run, of 6d47d601, took 101 minutes, and this was the only failure among 3,049 tests. `BlackBoxIT` alone then passed once on two cores at e7e9d6c3.

**Cost.** One status call. A repeated request has a second entry in the audit trail.
