# A restore issued file ids again

**Found by:** The project's own records (K2).

**Cause:** A file id is a row and its reuse count, both of which a restore takes back.

**Fix:** From feature version 3 the override records an offset, a hash of the incarnation, which each new inode adds to its reuse
count. A floor for each incarnation was rejected, because a busy row outgrows it.

**Test:** `RestoredFileIdTest`.

**Rerun:** There is no script.

**Cost:** A new record field. After a restore, a new inode can still get a given old id of its row, with a probability of about
2^-30. A backup from before version 3 is not protected.
