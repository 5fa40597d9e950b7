# The three scenarios, with and without their protections

A scenario that cannot fail proves nothing, so each was also run with its protection removed by a temporary edit. All runs
had real metadata server and journal processes and 900 synthetic storage nodes, on a 32-vCPU machine with other load (load
average 20 to 100). Orders are counted where the nodes receive them. Each row is one run unless it says otherwise.

## Report storm

| Build | Silent nodes | Copies | Heartbeat p99 |
| --- | --- | --- | --- |
| As it is, 95 million blocks, 600 clients, two runs | 0 | 0 | 197 and 47 ms after the restart, 81 and 62 ms after the pause |
| Heartbeats queued behind reports, window 8, no repair gate, no grace period | 0 | 0 | 2,183 ms and 1,119 ms |
| A pause counts as silence; 1 million blocks, two runs | 14 and 0 | 0 | |

The 20 ms target was missed in every run on the test machine; the best of several dozen restarts was 18 ms. A restart at full
scale and 40,000 operations a second on a separate, idle 32-core machine measured 17 ms. Across a slow network it was far higher (journal 0063).

We expected copies from the second row and got none. The whole storm is over in a few seconds, long before a 10 s timeout,
and probably before the first repair census. So here speed hides the missing protections, and the late rack is the real
test of the gate.

The third row fails only sometimes, probably because heartbeats that waited in the socket can be read before the clock's
next tick. `RosterMonitorTest.pausedServerFindsNoNodeSilent` checks the same property after every simulated step.

## Late rack

One million blocks. The rack's 45 nodes alone hold 913 of them, and make 146,327 look under-replicated at 99.909% coverage.
The node that dies has 3,252 replicas that can be copied, 3 of them only after the rack is back.

| Build | Copies after safe mode | After the failover | In all | Deletes |
| --- | --- | --- | --- | --- |
| As it is | 0 | 0 | 3,252 | 0 |
| Grace period 0 | 0 | 0 | 3,252 | 0 |
| Manual leave | 0 | 0 | 3,252 | 0 |
| The rack never returns | 0 | 0 | 146,327 | 0 |
| **The gate ignores unaccounted nodes** | 94,005 | 120,446 | 149,404 | 109,109 |

When the rack never returned (timeout 40 s, 4 KiB blocks at 100 kB/s), repair ended 55.4 and 58.2 s after the first metadata
server was started, against a stated 58.8 s. Two earlier runs used other starting points, and a stated time of 57.4 s without
the minimum charge for small replicas: 43 s from the end of safe mode, which is too lenient, and **64 s, a miss**, from before
the servers were killed, at load average 70. The margin is thin because the servers' start counts against it.

## Stale replicas

One million blocks, and 25 files each appended to, truncated, overwritten and deleted.

| Build | Old copies counted | Offered to readers | Copies | Deletes |
| --- | --- | --- | --- | --- |
| As it is | 0 | 0 | 0 | 100, all of them old copies |
| **The verdict ignores stamp and length** | 25 | 25 | 0 | 171 and rising |

We ended the second run after 48 s, because its delete orders did not stop. Only the appended
files are affected: truncating and overwriting give a block a new id.

## What the scenarios found

- Writes failed for good just after a paused server resumed ([0031](0031-absence-clock.md)).
- A repeated storm was several times slower than the first ([0030](0030-store-reports-derive-verdicts.md)).
- The load's checker took a location reply that ends before an unreported block for a wrong answer. Its clients now ask for
  the rest, as Hadoop's does.

## The storm on an idle machine

We had blamed the heartbeat misses above on other load. One run of the final code at 95 million blocks, with 3,000 clients at
40,000 operations a second and nothing else on the machine, refutes that: p99 was 178 ms after the restart and 54 ms after the
pause, with no silent node, no copy and no violation. The longest write took 12.5 s across the restart. The storage nodes share
the server's processors in this setup, and we have not profiled which side delays the heartbeats. `late-rack` and
`stale-replicas` gave the same order counts as above on the final code.
