# One bad sector stopped a journal node

**Found by:** An independent tester (a model), with `calls/bad-sector-stops-journal-node`.

**Cause:** Only checksum errors counted as damage.

**Fix:** An error of a read, but not of an open, is damage. A segment is copied with zeros for its bad pages, and the original is
kept. A node whose tail was unreadable does not vote until it is admitted.

**Test:** `DiskErrorTest`.

**Rerun:** The script passes.

**Cost:** The kept segment takes space until an operator deletes it.
