# The journal protocol

## Problem

The journal nodes hold no namespace, so the leader is outside the group that stores the log. The targets were a round near
one `fdatasync`, a failover in tens of milliseconds, and catch-up that does not touch the apply thread.

## Decisions

The alternatives were rejected on paper; only the chosen design was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Unit of replication | A batch, which names its predecessor's epoch | Single records: an index entry and a frame for each of 400,000 a second |
| Who brings a lagging node up to date | The node, from its peers | The writer: gigabytes through the apply thread, and damage repair would need a second path anyway |
| Pre-vote | Nodes push "no writer, prefer server N" in their reports | A request round: one more round trip, and polling to notice a dead writer |
| Ranking | A delay for the server that is not preferred | Nodes refuse it: nodes with different views then elect nobody |
| An active without a majority | Keeps its epoch | Steps down: every double restart of journal nodes would cost a reload of 6 GB |
| Timeouts | Own ticks | Clock differences: a paused node would accuse the others on waking |

Hearing of a higher epoch first drains the writer, exactly as a planned handover does. So a failed candidate that got one
promise costs an election and no reload.

## Measurements

Three node processes and a client on one disk of a 32-vCPU virtual machine, with other load (load average 11 to 15). Open
loop, 150-byte records, one run. A bare `fdatasync` took 0.14 ms (p99 0.40 ms).

| Load | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| 1,000 reads/s | 0.20 ms | 0.50 ms | 1.7 ms |
| 1,000 writes/s | 0.69 ms | 1.3 ms | 2.2 ms |
| 40,000 calls/s, a tenth of them writes | 0.58 ms | 2.0 ms | 4.9 ms |
| 200,000 writes/s | 1.1 ms | 5.2 ms | 21 ms |

The roofline for a write is the read round plus one sync, 0.34 ms. We guessed we would be within 0.1 ms of it and are
0.25 to 0.35 ms above. We did not separate the two thread handoffs in the node from three nodes syncing one disk. A second
run at load average 31 had similar medians at the first three loads, and p99 values 3 to 5 times higher.

A new client tails 800,000 such records in 0.54 to 0.79 s (three runs, load average 60), so replay is bound by applying them.

Time from the fault until the new active's first record is committed, five times each, in a real cluster with no data, on
the same machine at load average 56 to 67:

| Fault | Time |
| --- | --- |
| `kill -9` | 55–74 ms, of which 27–42 ms pass before the election starts |
| `SIGSTOP` | 513–535 ms |
| Planned | 12, 13, 16, 136 and 225 ms |

The two slow handovers raised the suspicion of a path that waits for a tick. In simulation 200 handovers under load each
finish within one tick, so we attribute them to the overloaded machine.

## Found while reviewing

- A node halted when a writer's batch conflicted with its committed log. That looked like a violated invariant and is not: an
  entry of epoch 1 can be committed by epoch 3 while the writer of epoch 2 still runs. The batch is now refused.
- A node whose disk hangs still answers heartbeats, so a standby could wait for its read forever. Reads now time out, with a
  timeout that doubles.
