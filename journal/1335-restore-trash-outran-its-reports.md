# `restore-trash` returned needless appended replicas

**Found by:** An independent tester (a model), with `restore-trash-outruns-its-reports`. A regression of [1329](1329-restore-purged-the-needed-trash.md).

**Cause:** The results of the first orders overtook the nodes' reports, so blocks that had just been restored looked missing. Their appended replicas then kept repair off those nodes.

**Fix:** The command first names those blocks with the issued stamps only, and each node answers which of them it has. Waiting for the reports was rejected, because the trash can be purged meanwhile.

**Test:** `RestoreTrashTest.leavesAnAppendedReplicaInTheTrashWhileTheReportOfACurrentOneIsDelayed` failed before the fix. This reproduction and that of 1329 pass.

**Cost:** A second order for each 1,000 missing blocks, and a field in its result. Before finalization the nodes do not answer, so such a replica can still return and keep its space.
