# A file was unreadable while its recovery could not make a second replica

**Found by** a developer (a model), in the project's own records.

**How it showed.** One member of an open block ran, and its copy to another node failed. Opens failed from the recovery's first attempt until one succeeded, although they had worked before it.

**Cause.** The attempt finalized the replica, possibly with bytes that no pipeline had acknowledged, and the node forgot the acknowledged length. Until an attempt commits, a later one can choose a shorter length, so the
server rightly gave readers none.

**Fix.** The node remembers what each of its last 4,096 recovered replicas showed before (`RecentRecoveries`), through repeated attempts. A query with a stamp from before the recovery gets that answer. So readers see what they saw
after the fence, and a query under the committed recovery stamp gets the whole replica. The server is unchanged.

This also covers a Java stream that asks the member itself just after the finalization. It used to get the finalized length.

**Cost.** Up to about 1 MB of a node's heap. After a restart the member has no acknowledged length, like any other.

**Tests.** In `OpenBlockLocatorTest`: `readsFromTheOnlyRunningMemberDuringARecovery`, formerly an expected failure, `hidesUnacknowledgedBytesThatUncommittedRecoveriesHaveFinalized` and
`givesNoLengthFromARestartedReplicaThatARecoveryHasFinalized`.
