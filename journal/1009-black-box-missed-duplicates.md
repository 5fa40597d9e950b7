# Why the black-box test missed the losses of feature version 2

The checker's rules covered them, but the workload never made the calls.

| Bug | Gap | Now |
| --- | --- | --- |
| A fenced stream writes again ([0630](0630-fenced-stream-resumes.md)) | The old stream was used only before the next append. | One more writer appends first. |
| An answered call runs again ([0732](0732-answered-call-runs-again.md)) | No client sent a first attempt twice. | New hedging clients make namespace calls. |
| Colliding Go ids, timed-out Go appends | One rclone process has too few clients, and never appends. | Only the simulator has them ([0746](0746-simulator-missed-duplicates.md), [0649](0649-simulated-writers.md)). |
| An append on a corrupt replica ([0663](0663-append-on-a-corrupt-replica.md)) | Local runs corrupt nothing. The simulator corrupts only at replication 3, and lacks the data port, where the fix is. | Only `PipelineRecoveryTest` has it. |

One round with nodes of 4a24d60 had 406 violations: 70 of `WRITER_IS_FENCED`, 335 wrong reads and failed calls, and a directory that vanished
just after a hedged `delete` had returned false. Two rounds on the current code had none.
