# A zeroed last record and a server's old disk lost a change

**Found by:** The project's own records (0616).

**Cause:** Segments were preallocated with zeros, so a zeroed record looked as if it had never been written. 0616 took that for
unavoidable. A truncated or missing last segment had the same effect, and so had a crash after `SegmentSalvager` had zeroed an
unreadable tail (a lead of an independent tester, a model).

**Fix:** The last segment, and only it, ends with at least one byte of nonzero padding. Any other end counts as a removed tail,
which watermarks do not verify. Syncing the log's end to a second file was rejected, because it doubles the syncs of a commit. A
file that returns to its exact earlier contents is an old disk, which the fault model excludes together with a server's.

**Test:** `DiskErrorTest.oldWatermarkDoesNotVerifyNodeWhoseLastRecordIsZeroed`,
`oldWatermarkDoesNotVerifyNodeWithoutItsLastSegment` (3 of 4 cases failed before) and
`remembersUnreadableTailAfterCrashDuringStart` (3 of 36).

**Rerun:** There is no script.

**Cost:** One more sync for each segment. Earlier releases skip the padding as they skip zeros, so it needs no finalization. After
its first start on an earlier release's log, a node counts as having removed a tail until it is admitted.
