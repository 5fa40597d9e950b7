# A journal node's copy was forgotten before finalization, or by a server that never reached the original

**Found by:** The project's own records (K8, 0901, 0915, 1131).

**Cause:** Only a watermark's list of replaced processes told an original of its copy. That list was kept only from feature version 3, lacks a
process that the server never reached, and is full after 40 restarts in one outage.

**Fix:** Servers record the processes at every feature version, and also while they reach only a minority. Before finalization the current
ids are stored in a field of their own: an earlier release sends its stored fields back unchanged, and stale ids would verify no restarted node.
A verified node that a watermark tells of an unknown process under its name becomes unverified (`SuccessorDetector`). It learns of its predecessors
from the watermarks that it receives before its verification, so a server that has missed a restart does not have that effect.

**Test:** In `DuplicateIdentityTest`, `originalAndPausedNodeElectNoServerBeforeFinalization`, `originalFormsNoMajorityAfterManyRestartsWithinOneOutage` and
`originalAndPausedNodeElectNoServerThatNeverReachedTheOriginal` failed without the fix.

**Rerun:** There is no script.

**Cost:** One stored field, which earlier releases ignore. Before finalization too, verification by watermarks takes one more sync. A node is verified
once more if a server names a predecessor that no other watermark had listed: beside a server of an earlier release or with an empty disk, or from a server's old disk.
If a journal node and a server are both down then, the cluster waits for one of them, or for `trust-journal`.

**Still open:** 1301.
