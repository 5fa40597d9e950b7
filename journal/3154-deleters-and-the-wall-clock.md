# Bugs: a wrong wall clock deleted data

An independent tester (a model) set the active server's clock eight days ahead for 6 s. Every unfinished upload was deleted, and an idle watch ended. Only the trash aged by serving time.
Its measure is now `ServingClock`, and I checked every background deleter against it.

| Deleter | Before | Now | Test |
| --- | --- | --- | --- |
| Uploads and temporary files | Wall time since the last change | A journaled age in the access time, as for the trash. A new part resets it. | `ObjectCallsTest.expiresNoUploadBecauseOfAClockJump` |
| Watches | Wall time since the last read | Serving time, journaled from version 5. Before that, a failover restarts it. | `ChangeFeedTest.stopsNoWatchBecauseOfAClockJump` |
| Scheduled snapshots | Each wrong period displaced one, and a repeated period was taken again with new contents. | Only a period that follows the last one expires snapshots, and those dated later do not count. From version 5 a rule stores its last 16 ranges of done periods. | `SnapshotSchedulerTest` |
| Compaction, which frees the blocks of open streams | Wall time | Wall time without the jumps since the server became active | `CompactionTest.waitsForAReaderThroughAClockJump` |
| Empty staging directories | Wall time | Unchanged: they hold no data. | |
| Storage nodes' trash, delegation tokens | Wall time, bounded by monotonic time | Unchanged | |

**A bug in this fix.** A tester found that a bucket at `/` aged twice as fast, because a pass also visits that staging root for compactions. It now visits it once (`agesAnUploadOnceInABucketAtTheRoot`).

**Rejected.** Ages in memory alone never reach seven days on a cluster that fails over weekly. Refusing every period before the newest done one would stop a schedule for as long as its clock had been ahead.

**Cost.** One record for each unfinished upload every five minutes, and up to 64 for an idle watch. After an outage a rule keeps one more snapshot for one period.
A server whose clock is already days ahead when it becomes active can still compact a file under its reader, who gets an error and no wrong byte.
