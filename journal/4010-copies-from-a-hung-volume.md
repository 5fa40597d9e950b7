# Copies from a hung volume waited for a minute

**Found by** an independent tester (a model). One volume hung while another node was repaired. Seven or eight blocks kept two replicas for 62 s, although each had another healthy holder. The stated time was 10.1 s.

**Cause.** A source read outside a `StallScope`, so the volume's timeout did not fail the copy. Only the target's idle timer ended it.

**Fix.** The source reads through `ThrottledIo.runOnWorker`, as the target writes. The copy fails at `storage.disk-timeout`, and the server orders it from another holder.

**Result.** The tester's script now measures 10.5 s in two of two runs. That is still above the stated time, so the script still reports a failure: the formula has no term for the disk timeout of 10 s.

**Not tried.** The server could cancel the copies from a node that is suspected of a slow disk. A suspicion covers all of a node's volumes and can be wrong, so that would repeat healthy copies. Cancelling when the volume's absence is reported would be no earlier than this fix.

**Cost.** None known.

**Test.** `OutgoingCopyTest.failsOnceAndBeforeTheDiskCallReturnsIfTheVolumeTimesOut` failed before the change.
