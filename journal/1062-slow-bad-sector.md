# A bad sector that failed slowly was never repaired

**Found by** an independent tester (a model).

**Symptom.** A sector returned EIO after 12 s. Each read timed the volume out, and the volume returned with the replica still current.

**Cause.** The error came after the volume's retirement, when the replica could no longer be marked.

**Fix.** `LateReadErrors` keeps such an error, and marks the replica corrupt when its volume returns. If the check for reinstatement times the volume out too, the next check is 10 minutes later, so that the replica can be deleted.

**Test.** `HungVolumeTest.marksReplicaCorruptIfItsBadSectorOutlastsTheTimeout` timed out without the fix. The tester's script now passes.

**Cost.** One late error is enough, so a controller reset can cause a copy before the replica is reinstated. A restart of the process before the volume returns forgets the error.
