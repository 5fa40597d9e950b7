# Blocks were placed in two racks while the nodes reconnected

**Found by** a developer (a model), from the guess in [3572](3572-overload-at-full-scale.md) about two copies and two deletes in a `report-storm` run.

**How it showed.** In the simulator, all nodes restart, and the first three to report are in two racks. A new block goes to them, and needs a rack move moments later: one copy and one delete.
That matches the benchmark's counts. Its logs are gone, so the cause of that run is not proven.

**Cause.** `addBlock` waited for reconnecting nodes only if the pipeline was too short, not if it had too few racks.

**Fix.** It also gives the retryable error if the members share a rack while over two thirds of the nodes are reconnecting, one of them in another rack. A node counts until its absence is journaled.
The rule for short pipelines, three reconnecting nodes, was rejected: the power loss of one rack of three would stop all writes for 10 s.

**Cost.** If over two thirds of the nodes fail at once, and the rest are in too few racks, new blocks wait for up to 10 s.

**Test.** Three cases of `NeedlessCopyTest`.
