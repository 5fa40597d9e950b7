# A slow Rust read used up a later reader's status

**Found by** the simulator, in one of 2,000 seeds: Rust got the blocks of a longer replacement, from the server that had sent its status.

**Cause,** inferred from the log, because the seed's commit was never published. The reply to a request for locations removes the client's statuses of that path. It also removed one that was sent
while the request waited for an open block's length, so that status's reader was not checked. For the same reason a router's repeat of a refused call was granted.

**Fix.** Statuses are numbered, and a reply removes only those from before its request arrived. The last 65,536 checked calls keep their status for a repeat.

**Wrong guess.** I first meant to check every read without a new status against the last one. But hdfs-native by itself opens a file without a status, and only its users, such as deltalake, fetch one.

**The checker.** It excused a read if the *last attempt of any client* had reached another server. It now compares the servers of the two calls, which is stricter. It also excuses a read if
another thread's request for that path *arrived* between them, which is a [documented limit](../docs/reference/limits.md#what-only-the-client-can-fix).

**Cost.** 8 bytes for each status, and 7 MB for the repeats.

**Tests.** `ReaderTrackerTest.keepsAStatusThatRustGotDuringAnEarlierRead` and `checksARepeatOfRustsCallLikeItsFirstAttempt`.
