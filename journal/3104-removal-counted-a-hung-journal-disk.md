# `journal remove` counted a journal node whose disk hung

**Found by:** an independent tester (a model).

**How it showed:** With one of three file systems frozen on an idle cluster, another node was removed. Every change then hung, including the one that could have undone it.

**Cause:** A disk counts as stalled only after a write has run for 10 s, and an idle node starts none.

**Fix:** Before any change of the members, the server appends a probe record. Only the resulting voters that have synced it count, and only if they have a checkpoint.

**Cost:** One record for each change. A refusal takes 10 s.

**Test:** `FreshEvidenceTest.keepsAJournalNodeBesideAnIdleOneWhoseDiskHangs`.
