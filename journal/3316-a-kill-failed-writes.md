# Bug: the kill of a hung node failed writes that would have survived

Found by an independent tester (a model), with the systemd unit's `storage.kill-if-hung`.

**Symptom.** A node that was paused for 4 s was killed. That failed a Go stream, and a Java stream with two members at replication 3. Both survive the pause without the kill.

**Cause.** The supervisor saw only a pipeline's members. It knew neither that Go cannot drop one, nor the writer's minimum replica count.

**Fix.** It reads both from the lease. A node is spared while the other running members are fewer than that minimum. A Go stream spares it for a minute, because after that an error serves its program better than an endless wait.

A second independent tester (a model) then failed a Java stream with Hadoop's defaults on three nodes: it needs a replacement. A pipeline without one now counts like a Go stream (`sparesAMemberThatNoNodeCanReplace`).

**Cost.** While a Go stream writes to a hung node, default Java clients wait for it until their own timeout, or for that minute.

**Tests.** `StorageSupervisorTest.sparesAMemberOfAPipelineThatHasOnlyItsMinimumReplicaCount` and `sparesAMemberOfAWriterThatCannotDropItUntilTheTimeout`.
