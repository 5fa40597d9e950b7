# A standby's directory of an earlier format stopped the journal

**Found by:** An independent tester (a model), with `journal/earlier-format-standby-stops-journal`. Every journal node stopped
voting for good.

**Cause:** The server's stored marks were taken as proof of old disks.

**Fix:** Marks and watermarks carry the namespace id (0600). Nodes ignore those of another, and the server discards them once a
majority reports another id. A majority without any id may have been formatted by mistake, so the server then shows the blocker
`foreign_journal` instead.

**Test:** `ForeignDirectoryTest.standbyDiscardsItsMarksAndWatermark`.

**Rerun:** The script passes.

**Cost:** As in 0600.
