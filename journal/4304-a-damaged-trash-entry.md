# One damaged trash entry took its volume out of service

**Found by** an independent tester (a model). With the inode of the oldest entry cleared, nothing was purged and the disk filled. After a restart every scan failed, so intact replicas were unreadable.

**Cause.** The purge threw before it had removed the entry from its queue, and a scan starts with a purge. A damaged spare file or unfinished copy failed the scan too.

**Fix.** An error in one file skips that file. The trash skips up to 10,000 entries until the next scan, and no longer counts them as free space.

**Cost.** None. **Tests.** `LargeTrashTest.purgesBeyondAnEntryWithADamagedInode` and `VolumeFaultTest.scansVolumeWithALeftoverFileWhoseInodeIsUnreadable`.
