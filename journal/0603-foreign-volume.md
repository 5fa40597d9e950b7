# A reused disk served another file system's bytes

**Found by:** An independent tester (a model), with `operator/reused-disk-serves-other-namespace`.

**Cause:** At start-up the node took the state with the highest sequence, and never compared its volumes' namespace ids.

**Fix:** `VolumeNamespaces` compares them before any volume is locked or written. The node and `format` refuse, and name both
volumes.

**Test:** `VolumeNamespacesTest`.

**Rerun:** The script passes: `format` refuses the disk.

**Cost:** The node does not start until the disk is removed or emptied.
