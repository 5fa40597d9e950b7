# An unreadable header counted as a healthy replica

**Found by** an independent tester (a model).

**Symptom.** With EIO in a replica's first sector, every read failed, but `fsck` and `wait-healthy` counted the replica, and nothing was copied.

**Cause.** Only a header that was read and invalid, or an error after the open, marked a replica corrupt.

**Fix.** A header that fails twice on a serving volume marks the replica corrupt. A file whose open fails twice with EIO, EUCLEAN or EBADMSG is treated as missing. Java gives only the message of those errors, so a process with translated messages does not recognize them.

**Test.** `VolumeFaultTest.marksReplicaCorruptIfItsHeaderIsUnreadable` and `unlistsReplicaUntilItsInodeIsReadable` failed without the fix. The tester's script now passes.

**Cost.** None known.
