# Findings that got no fix in the server

All were found by models: an independent tester, or from the project's records.

**`distcp -diff`.** `DistCpSync.getAllDiffs` drops the entry of the compared directory itself, and `DistCpUtils.preserve` only sets extended attributes, so no answer of a server changes either.
For `DuplicateFileException`, equal random histories ran on KeelFS and on HDFS 3.5.0. In 83 updates on both, one failed, on both and from equal reports. Of 289 further histories 16 had different reports, and all of those updates were right on both.
The runbook now states the three limits.

**Unflushed bytes with the plugin.** The guide said that they become visible within a second, but Hadoop's client sends no partial packet before a flush. A timer in the plugin could flush it, but each such flush
changes how the stream replaces a failed member, and its errors would have no caller. The guide now says which bytes it means.

**A prefix on the shared port** still lists every block, and one client in 16 is still taken for another library. The requests are equal in every byte ([1572](1572-journaled-partial-opens.md)), and an exact answer would let a stream mix two files. The generated ports are exact.

**An oversized block** still exceeds a space quota ([1038](1038-oversized-blocks-and-quotas.md)). A token could limit the block to the free quota, but each of several open blocks would get all of it. Only the reserved block size is a true bound, and it would fail HBase's log under any quota. Not built.

**A retry after 60 million other clients** still runs twice ([0931](0931-evicted-marks.md)). It equals a new client's call whose first attempt was lost, so bounded memory must forget or refuse. Nothing new was tried.
