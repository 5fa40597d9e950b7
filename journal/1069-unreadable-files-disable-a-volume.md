# Unreadable files kept a volume out of service

**Found by** an independent tester (a model), who tried to break 1061 and 1062.

**Symptom.** An inode whose EIO outlasted the timeout was never repaired. Two slow bad sectors in replicas that could not be trimmed timed the volume out after every return, which 1062 had caused. One open replica with a bad inode or a slow bad header failed every scan.

**Cause.** A failed open recorded no late error. The postponed check was forgotten at the next scan. The scan tolerated only quick errors after the open.

**Fix.** Such files count as missing, also in a scan. A late error is kept until the replica is listed anew, and after one prompt check each scan doubles the delay, from 10 minutes to 43 hours. A first version had no prompt check, so one transient error hid an intact replica, and its node finished draining. A third tester found that (`reinstatesReplicaAfterOneSlowErrorOfItsInode`). In that version the node also denied having such a replica after 10 minutes, so that recovery closed a flushed file of replication 1 as empty. It now never denies a file that exists.

**Test.** `HungVolumeTest.unlistsReplicaIfItsBadInodeOutlastsTheTimeout`, `keepsVolumeInServiceWithTwoSlowBadSectors`, `scansVolumeWithAnUnreadableOpenReplica` and `VolumeFaultTest.scansVolumeWithAnOpenReplicaWhoseInodeIsUnreadable` failed without the fix.

**Cost.** Each such check still times the volume out once. A restart of the node checks at once.
