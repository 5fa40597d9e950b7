# Spreading the barrier's heartbeats

**Problem.** A new active's barrier made every storage node send a heartbeat to every server at once. Their queue set a failover's heartbeat p99: 40–60 ms at full scale
([2570](2570-full-scale-against-the-released-version-3.md)). [2302](2302-hard-cases-on-separate-machines.md) had the remedy, but two simulator seeds then broke the replica bound.

**Change.** A node waits for its session id modulo 400 ms, and sends nothing if a periodic heartbeat has fetched the epoch meanwhile. Only repair and the balancer wait for the answers.
The replica bound's rule was corrected at the same time (2640). `SimulationTest` passed with the spread alone.

| Heartbeat p99 of a planned failover's row, ms, at 200 nodes | |
| --- | --- |
| Before, three faults at 8,000 operations a second | 11.7, 26.2, 15.3 |
| After, three faults at 5,500 | 2.9, 0.7, 0.6 |
| After, about 30 later faults at 4,000 to 5,500 | 0.6–11, and once 17 |

These runs were not alternated and their rates differ, so 2302's figures are the better evidence. **900 nodes were not measured.** A restart's p99 has other causes, and is unchanged.
