# A block was copied without end onto its damaged inode

**Found by** an independent tester (a model). With three nodes and one cleared inode, the block was copied once a second, and each copy failed at its last rename.

**Cause.** The copy's final name is that of the damaged directory entry, which can be neither renamed nor replaced.

**Fix.** A copy avoids such a volume. A node that has no other refuses it before any byte is sent.

**Still open.** With no other volume and no other node, the block stays one replica short until the file system is repaired. Another name for a finalized replica would be a new stored format.

**Cost.** None. **Test.** `VolumeFaultTest.copiesToNoVolumeWithAnUnreadableFileOfTheBlock`.
