# Bug: three integration tests had races

Found by the project's CI, which failed once in `EarlyAckIT`, and by an independent reviewer (a model), who read the other tests for the same kind of race.

**Cause.** `gatewayLeavesSilentMembers` polled for the gateway's open file while its third step sent the body's last byte. The gateway could replace the member,
close the file and rename it between two polls.

**Fix.** The test withholds the last byte until it has seen all three replacements, so it asserts what it did before.

| Other suspects | Verdict |
| --- | --- |
| `MemberFailureIT` takes a third location right after a close | Real. One case now waits for three. The append's case was the product's bug. |
| `ReleaseArchiveIT` binds a freed ephemeral port later | Real. It reserves the port. |
| `RouterFaultIT` waits 10 s for a restarted router | Real under load. These waits only set the scene, and now have a minute. |
| `FuzzIT` counts instrumentation as an input's time | Fixed earlier ([2790](2790-the-final-check.md)) |
| `BenchmarksIT`, `BlackBoxIT`, `SpareProcessIT` and a member's 2 s timeout on saturated processors | Unchanged. They show the product's limits on such a machine. |
| `InterruptedTransferIT` estimates a read's progress | Unchanged. It aborts if the read ends first. |
