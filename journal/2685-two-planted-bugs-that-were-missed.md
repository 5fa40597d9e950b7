# Two planted bugs that the simulator missed

| Planted bug | Why it was missed | Change of the workload | Failing seeds |
| --- | --- | --- | --- |
| A snapshot is read before its record commits | Clients read only snapshots that the committed log had, and only with tokens, which the apply thread answers. The bug is in the queries of the network threads. | The client that takes a snapshot polls its status meanwhile. | 7 of 8 |
| The feed hides an eviction ([2420](2420-the-change-feed.md)) | The reader's think time was too short for it to fall behind a ring of 4 KiB. | After every 32 pages it stops until the log has evicted its next event. | 7 of 26 |

More seeds could not have found the first: no call reached its code. The counts are from `plant-bugs --matching TEXT --failures 5`, which also checks that the first failing seed passes without the bug.
