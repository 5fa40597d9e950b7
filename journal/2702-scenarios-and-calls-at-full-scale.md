# The scenarios and the call rate at 95 million blocks

One run each of commit 7362d420, on an otherwise idle virtual machine with 32 AMD EPYC processors and 128 GiB. The servers and routers had 16 of them. There was no time for a4c0e4ef.
**All five runs had no violation and no needless order. The targets for heartbeats and calls are missed.** The host withheld at most 35 core-seconds from a run.

```sh
bin/keelfs-bench late-rack --blocks 95000000 & bin/keelfs-bench stale-replicas --blocks 95000000   # at once, to save time
O="--blocks 95000000 --block-size 262144 --warm-up 20"
bin/keelfs-bench report-storm $O
bin/keelfs-bench throughput $O --also-at 250000
bin/keelfs-bench throughput $O --no-search --disturb
```

| Scenario | Result |
| --- | --- |
| `late-rack` | No copy after safe mode or the failover, while 13.9 million blocks looked under-replicated. 309,144 copies after the node's loss and 309,308 after the rack's boot, both as expected. No delete. |
| `stale-replicas` | 100 deletes for 100 old copies, and no copy |
| `report-storm` | No silent node and no copy. Heartbeats' p99 and maximum: 40 and 47 ms after the restart, 48 and 181 ms after the pause. |

| `production` calls/s offered | Completed | p99, ms | CPU for each, µs |
| --- | --- | --- | --- |
| 42,160 | 42,237 | 5.5 | 135 |
| 63,240 | 63,299 | 6.5 | |
| 94,860 | 95,066 | 8.3 | |
| 104,980 | 104,992 | 8.9 | |
| 116,179 | 116,318 | 10.4 | |
| 142,290 | 142,356 | 20.5 | |
| 250,000 | 248,870 | 572 | 54 |
| 354,308 | 217,074 | 4,870 | 63 |
| 434,148 | 230,940 | 5,657 | 58 |

The server had 10.5 GB resident, also under overload. At 250,000 calls a second it used 8.3 processors and its router 5.2, of their 16. The load took 8.1, the synthetic nodes 2.9, the standby 2.0 and the journal nodes 1.5,
which is 14.5 of the other 16. So both halves of the machine were nearly full, and that step cannot show a p99 of 10 ms.

| At 42,160 calls/s, during | p99, ms | p99.9, ms | CPU for each, µs |
| --- | --- | --- | --- |
| No disturbance, two intervals | 5.5, 5.3 | 11.5, 10.9 | 133, 131 |
| The standby's checkpoint | 5.1 | 10.6 | 129 |
| A requested checkpoint | 6.1 | 10.4 | 169 |
| A journal node's loss | 5.3 | 9.1 | 132 |
| A large delete | 6.4 | 11.6 | 152 |
| A repair, with 3,725 copies | 8.5 | 22.9 | 175 |

**Not measured:** 10,000 clients with a fifth of the calls as changes, and the return of three racks.
