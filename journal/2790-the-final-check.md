# The final check of feature version 4

The last change of code is in b8a33902. These runs used it, and were made by a developer (a model) who had not written its last fixes.

| Check | Result |
| --- | --- |
| The recorded history of an independent tester (a model), with five kinds of client, snapshots, the feed, reloads and member changes: simple mode with a spare process | 26,000 calls, 40 faults, no violation |
| The same in secure mode | 22,000 calls, 31 faults, no violation |
| The simulator from seed 900000: 1,500 seeds, and 300, 200 and 100 with `--snapshots`, `--restores` and `--members` | **Seed 900607 fails.** The others pass. |

In the first history a Rust read hung for the harness's 40 s, and Go and Rust calls failed beside faults, as the known issues describe.

**Seed 900607 is open.** A file is truncated inside its block. One holder loses power, and the simulator corrupts one of that node's replicas. After the node's restart, the server takes its replica of that
block for stale or corrupt, orders a copy, and lowers the bound to 2. `DiskChecker` still counts that replica. We did not find out whether the server or the check is wrong. If it is the server, it costs a needless copy.

Erasure coding was never begun.
