# Empty journal nodes made the servers discard their watermarks

**Found by:** An independent tester (a model), with `restored-survivor-loses-watermarks`. 0602 caused it.

**Cause:** Two empty nodes reported the namespace id before the restore epoch, which looked like a return to the original
journal.

**Fix:** Only a voting majority or a later restore replaces a known identity.

**Test:** `ForeignDirectoryTest.serversKeepTheirWatermarksWhileEmptyNodesJoinRestoredJournal`. It stores the intermediate state,
because five timings in the simulator did not hit the race.

**Rerun:** The script passes, 3 of 3.

**Cost:** A server keeps another file system's marks until a majority votes.
