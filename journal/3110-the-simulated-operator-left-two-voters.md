# The simulated operator left two voters

**Found by:** the simulator, with `--members`, seed 3400103 of an earlier commit.

**How it showed:** No server became active after the faults had stopped.

| Time | Event |
| --- | --- |
| 5.778 s | Of four voters, `journal-4` is removed. |
| 5.785 s | `journal-2` is removed too, which leaves two. |
| 7.290 s | Every server crashes. |
| 7.296 s | `journal-1` returns with an empty disk. Only an active server can admit it, and an election needs its vote. |

**Cause:** The test left the fault model, because one of two voters is no minority. `JournalDamage` allows one damaged disk, and relies on `MemberWorkload` to keep three voters. That workload
took the server's status as proof that no removal was in progress. Since 3104 a request first waits at least 20 ms for a probe record, which the status does not show, so two removals could overlap.
The server committed both as requested, one at a time. Its wait is correct, since the lost disk may have held a commit or a promise that the other voter lacks.

**Not the cause:** the directory table (3100) and `MembershipFinder` (3107). The test of two voters below also passes on 6dd30a27, which precedes both.

**Fix:** The workload repeats its last removal of a journal node until that is committed. No product code changed.

**Cost:** Seeds with member changes take another course. Removals of two different journal nodes no longer overlap in them.

**Tests:** `MemberWorkloadTest`, which ended with one voter of five before the fix. `MemberChangeTest.twoVotersElectNoServerUntilAnErasedDiskIsRestored` shows the wait. Seeds 3400000 to 3400199 pass.
