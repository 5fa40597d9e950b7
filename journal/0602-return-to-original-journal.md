# Returning to the original journal stopped it

**Found by:** An independent tester (a model), with `operator/return-to-original-journal-stops-it`.

**Cause:** The servers kept the restored journal's marks and watermark, which were ahead of the original log.

**Fix:** Both also carry the restore epoch, and are discarded when a majority reports another. The runbook now says to stop all
servers and journal nodes.

**Test:** `ForeignDirectoryTest.originalJournalElectsServerThatHasRunOnRestoredOne`.

**Rerun:** The script passes.

**Cost:** As in 0600.
