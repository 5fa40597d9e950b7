# One volume outage made a member's answers inconclusive for the rest of its process

**Found by** a developer (a model), as a cost of [0960](0960-start-stamps-of-storage-processes.md).

**How it showed.** A Go or Rust append had sent no byte, and one member was dead. If each other member had ever had a volume outage, reads failed and the recovery waited until the dead one was declared lost.

**Cause.** A member that lacks an append's bytes proves that none was acknowledged only if its disks cannot have changed since the append began. A node recorded that as one flag for its whole process.

**Fix.** A node counts each time that a volume leaves service or returns, and derives a continuity id from the count. Heartbeats and order results carry it. The server records the last generation stamp when it first
sees an id, as it does for a new process, and trusts a result with that id for later blocks and appends. A server of the previous release ignores the field, and waits as before.

**What remains.** The server keeps these stamps in memory, so the wait returns after a failover between the append and the read. A node on which a replica file has disappeared has no id, because that file can return at any time.

**Tests.** In `RecoveryEvidenceTest`: `closesAnUnusedAppendOnMembersWhoseVolumesReturnedBeforeIt`, formerly an expected failure, and `distrustsMembersWhoseVolumesReturnedBothBeforeAndAfterAnAppend`.
