# A backup contained a record that a later epoch had discarded

**Found by:** An independent tester (a model), with `backup-trusts-stale-watermarks`. The restore lost a file. 0606 caused it.

**Cause:** The proof used each server's first watermark after the survivor's start, however old.

**Fix:** Nodes also report the highest watermark that they have received. The proof needs every server's watermark on the
non-voting nodes too, and no sign of a later epoch on any node. The survivor's live sessions would not do: after a pause they
still look live.

**Test:** `BackupEndTest.excludesReplacedRecordOfSurvivorThatHasNotRestarted`.

**Rerun:** The script passes.

**Cost:** A report field.
