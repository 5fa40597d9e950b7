# The status named a candidate as the active server

**Found by:** An independent tester (a model), with both servers' disks hung and a journal node down.

**Cause:** A standby named the server that a majority hears as its writer. A candidate is heard in that way too, for as long as it cannot save its watermark.

**Fix:** The status names it only once a record of the highest promised epoch is known to be committed. Routing is unchanged.

**Test:** `BlockedStartTest.statusNamesNoCandidateAsTheActiveServer` failed without the fix.

**Rerun:** The tester's probe shows "Active server none".

**Cost:** A standby names a new active server up to one heartbeat later.
