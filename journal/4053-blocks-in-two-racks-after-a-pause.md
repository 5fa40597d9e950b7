# Blocks were placed in two racks while the nodes reconnected

**Found by** a developer (a model), from the guess in [3572](3572-overload-at-full-scale.md) about two copies and two deletes in a `report-storm` run, and on real processes by an independent tester (a model).

**How it showed.** The tester reset the heartbeat and report connections of six nodes in three racks, eight times. Three new blocks went to two racks, and each needed a rack move moments later: one copy and one delete.
That matches the benchmark's counts. Its logs are gone, so the cause of that run is not proven.

**Cause.** `addBlock` waited for reconnecting nodes only if the pipeline was too short, not if it had too few racks.

**Fix.** It also gives the retryable error, which a router repeats, if the members share a rack while a node of another rack is disconnected, and within the last 2 s either every member has reconnected, or that node's report stream has broken although it heartbeats.

| Rule that failed or was rejected | Why |
| --- | --- |
| Wait while over two thirds of the nodes are reconnecting | Built first. It missed the tester's case, in which four of six nodes are back, and could last longer than a router repeats a call. |
| Wait for any disconnected node until it is silent | The power loss of one rack of three would stop all writes for 10 s. |

**Cost.** In those two cases a new block waits for up to 2 s. One rack that loses its heartbeat connections too looks dead, so its short absence still causes rack moves.

**Test.** Four cases of `NeedlessCopyTest`. The tester's script then ordered nothing in three runs.
