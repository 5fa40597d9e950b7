# A storage node exited without a message

**Found by.** The project's CI, on a shared machine. In `BackupRestoreIT`, `storage-0` exited 5 to 7 s after its start, and logged no reason.

**Cause.** Unknown, and probably a signal from outside the test. The kernel had killed nothing for lack of memory. No metadata server had been elected, so
none had sent a kill token. Process ids wrapped within minutes, and some reproduction scripts outside this repository send SIGKILL to the ids of clients
that have already exited. We did not show that one of them hit this node.

**Review.** `NodeProcess` compares the start time before each signal, `Signals` asks `ProcessHandle.isAlive`, which does the same, and `KillSocket` signals only
its own process. `ScriptDriver.close` was unsafe: the JDK's `descendants()` finds the parent by its id alone, so after a driver's exit it could
kill the children of another process. It now skips a driver that has exited. No test covers this, because a test cannot choose a process id.

**Change.** `LocalCluster` reports the exit code of a node that exits during the start, which tells a signal from a failure.
