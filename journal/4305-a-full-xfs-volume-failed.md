# A full XFS volume failed for good

**Found by** an independent tester (a model). Plain writes filled the volume. Its replicas were then reported as gone, and deletes freed nothing.

**Cause.** A failed test write was excused only below 8 KiB of available space. A full XFS refuses writes while it reports 20 to 40 KiB.

**Fix.** ENOSPC and EDQUOT never fail a volume, a deletion or the adoption of the node's state.

**Cost.** None. **Test.** `VolumeFaultTest.keepsServingVolumeThatRefusesWritesWhileItReportsSomeSpace`, on a simulated disk.
