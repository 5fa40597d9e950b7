# Overloads that stay open

**Found by** a developer (a model), in [3542](3542-overload-on-separate-machines.md) and [3572](3572-overload-at-full-scale.md). No fix was tried for these.

**A slow server stays active.** An idle standby shows nothing about its speed under the load.

| Rule | Verdict |
| --- | --- |
| Hand over when saturated | Under plain overload the successor is saturated too, so the role alternates. |
| Compare the time to apply a record | The active also validates, answers and records an undo, so the standby always looks faster. |
| Compare a fixed benchmark on both | It runs slower on whichever server is loaded. |
| Hand over when saturated, to a server with twice the processors | It cannot flap by itself. But overload can give the larger server a stuck thread or a slow round trip, which hands the role back, and this rule would return it. It also misses slower cores. |

`ImpairedActiveTest.handsOverWhenEachOfItsTasksIsSlow` is expected to fail.

**A restart under the ingest mix.** The replay took 9–10 s of the 49–62 s. The apply thread was 94% busy, and writes were already 11–17 s late before the fault. So shorter logs would remove only the smaller part; the rest is a backlog that drains
through 6% of headroom. That is arithmetic from one run each, and needs full scale to confirm.

**Returning racks.** `ReturnPacer` has paced them since [2622](2622-lost-nodes-return-in-turn.md), by measured time. Simulated tasks take none, so `ReturningRackTest.finishesFewerFullReportsAtOnceThanItHasProcessors` cannot see it, and is still expected to fail.
A fixed charge of 17 ms for each node would pass it, and no measurement supports one.
