# A read took a block for missing while its holders' reports were overdue

**Found by.** The simulator, seed 951244 on 6d47d601: "I8: a stream got no location".

**How it showed.** The active server's report threads stalled for 7 s. A truncate closed a block on four nodes, and 5 s later every open listed it without locations.
Hadoop's stream then uses up its attempts, and throws `BlockMissingException`.

**Cause.** With every volume accounted for, `ReportProgress` took 5 s without a report for loss. The partial open of [1197](1197-open-without-the-first-block.md) was suspected first, but a repeated
open was answered within 3 ms, without that wait.

**Fix.** A block also counts as unreported while repair awaits a node's report of it. That ends when the node reports, denies the replica, or is lost.

**A changed check.** With the fix that seed reaches a partial open, which the simulated reader took for a violation. `DFSInputStream.refetchLocations` opens the file again instead. `FileReader` now does so
if the first block has no location and another has one. The check fails if the second answer also lacks a location, within 15 s and the same epoch. Every other answer is checked as before.
The seed still fails with the new check and without the fix.

**Test.** `LateReportTest` failed without the fix, at the open after 5 s. The seed passes on 6d47d601 with both changes.

**Rerun.** On real processes, packets to the servers' report ports were dropped for 45 s from just before a truncate. On 6d47d601 a Java read failed after 27 s. With the fix it returned the file after 54 s (one run each).

**Cost.** A query about a block without any replica runs on the apply thread. If the holders of a newly closed block all stop before they report it, readers get `RetriableException` until they return or are lost.
