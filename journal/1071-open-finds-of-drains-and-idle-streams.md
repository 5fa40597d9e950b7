# Two open bugs in drains and idle streams

**Found by** an independent tester (a model), who tried to break 1069 and 0966. No fix was built for either.

**A drain ends while a block's only replica is unreadable.** A file that cannot be opened is unlisted, like a missing one, so no scan
sees that the node is needed. Before 1061 the node stayed `DRAINING`, but such a replica was never repaired. The node could report these files,
or no drain could end while a block has no replica. `ServiceStateTest.keepsDrainingWhileAnOnlyReplicaIsUnreadable` is expected to fail.

**A working Java stream loses its lease.** One member is cut off from the metadata servers alone, and is declared lost. The client sees no
error and keeps it, so `IdleBlockMonitor` takes the stream for failed after 2 minutes. No byte was lost. The rule stays, because without it
a failed stream's block waits for repair until its last replica. Members could report whether their writer is connected. It has no test.
