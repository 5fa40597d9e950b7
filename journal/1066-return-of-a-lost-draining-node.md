# A draining node returned from its loss as decommissioned

**Found by** an independent tester (a model).

**Symptom.** A draining node was away for its timeout. It returned as `DECOMMISSIONED` while 22 of its blocks had one other replica.

**Cause.** The loss ended the drain, since no scan saw its replicas. Only a block without any other present replica restarted a drain.

**Fix.** A decommissioned node drains again if a block below its target depends on it when a lost volume of it returns. A first version applied that for ever after any lost volume, which a second tester found (`decommissionedNodeWithAFailedVolumeIgnoresALaterShortfall`).

**Test.** `ServiceStateTest.nodeThatWasLostWhileDrainingDrainsAgainWhenItReturns` failed without the fix. The tester's script now passes.

**Cost.** The state is wrong from the node's return until the next scan ends, and a failover in that interval forgets the loss.
