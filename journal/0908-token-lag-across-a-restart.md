# A restarted node refused tokens from before a clock correction

**Found by:** The project's own records (0679).

**Cause:** The server's earlier offset was only in memory.

**Fix:** The node state holds the lag and its expiry. Earlier releases ignore and drop both fields, so they need no finalization.

**Test:** `ReportTest.keepsTheTimeOfACorrectedServerClockAcrossARestart`.

**Cost:** None. A node that is down during the correction, or crashes within 10 s of it, still has no lag, and corrections below a
minute are not stored.
