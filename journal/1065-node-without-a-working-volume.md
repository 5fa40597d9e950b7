# A node without a working volume blocked wait-healthy

**Found by** an independent tester (a model).

**Symptom.** A running node whose volumes had all failed showed `REPORTING`. `wait-healthy` advised `declare-lost`, which changed nothing.

**Cause.** The status took every lost node that heartbeats for returning.

**Fix.** It is `LOST` unless its heartbeat has a scanning or ready volume.

**Test.** `VolumeOutageTest.showsARunningNodeAsLostWhenAllOfItsVolumesHaveFailed` failed without the fix. The tester's script now passes.

**Cost.** None known.
