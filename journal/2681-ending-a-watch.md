# Who may start a watch, and how it ends

**Problem.** One request of any user who could list `/` made every server record every change for seven days, at 1 to 3 µs each and at the cost of other readers' share of the buffer. No command ended that.

| Option | Result |
| --- | --- |
| Record only the events that the watch's user may see | Rejected. Readers share a watch, and the check costs about as much as the event. |
| A setting that lists the users who may watch | Rejected. The feed should need no setup. |
| Only a superuser starts the watch of `/`, as for inotify | Chosen. Others can read it while it exists. |
| `admin watches list` and `stop` | Chosen. The record that ends an idle watch already existed. |

A user can still watch each directory below `/` that they can list. The operator sees that in the list, and takes the permission away.

**A stop alone did not suffice.** Any read started a missing watch, so the reader's held poll would have started it again within 400 ms, even though that reader then exits at its gap. Now a read that states a position
starts nothing unless a watch covers its path. Its answer cannot state the newest txid, because no txid is used while nothing is recorded: it would equal the reader's position, and hide the gap. It states -1.
Inotify keeps starting its watch, because its clients go on after a `MissingEventsException`.

**Tests.** `ChangeFeedTest.letsOnlyASuperuserStartTheRecordingOfEveryChange` failed before the change. `ChangeFeedIT` stops a watch below a long poll.
