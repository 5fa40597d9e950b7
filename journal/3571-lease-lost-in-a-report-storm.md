# A writer lost its lease in a report storm

**Found by** a developer (a model), in `report-storm` at 95 million blocks ([3572](3572-overload-at-full-scale.md)). In two of five runs, one write failed with `LeaseExpiredException` after the server's pause.
The log of the second run shows that the server had begun that lease's recovery itself. Five runs of 598b69a9 had no such failure, but they are too few to show that it lacks the bug.

**Cause.** `IdleBlockMonitor` recovers the lease of an open block that has had one finalized replica for 5 s, if all members have reported. A member counted as reported although its report stream
had broken, and its new full report was pending. The writer cannot close the file meanwhile, because too few replicas are reported.
The simulator reproduces the failure this way; the benchmark's logs do not show the members' states.

**Fix.** A member with a working volume whose report stream is interrupted has not reported. The same rule now holds for the recovery of an unreadable append.

**Cost.** Such a recovery waits until the member has reported, or its volume is declared lost.

**Test.** `InterruptedReportLeaseTest` failed without the fix. `report-storm` was not run again at full scale.

A member whose report connection stalls without closing still counted as reported, until [4051](4051-lease-lost-behind-stalled-reports.md).
