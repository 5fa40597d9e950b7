# Handing over to a standby that does better

## Problem

The only sign of life was the journal's heartbeat, which the apply thread sent. So it said too little and too much. An active that was cut
off from storage nodes or clients, or had 400 ms of delay, kept its epoch; and 5,000 slow `setXAttr` calls caused 12 elections.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Liveness | Heartbeats between slices of calls; a second connection; the whole journal client on its own thread | Its own thread, because that also takes the sockets and the read rounds off the apply thread. A commit costs two more thread switches. |
| Who decides | An absolute threshold; the journal nodes; the active, by comparison with the standby | The active. A threshold flaps when both are impaired, and journal nodes that only relay need no new rule during an upgrade. |
| A stuck thread | Elapsed time; a progress counter in each thread; the thread's processor time | Processor time, which tells a blocked thread from a starved one and needs no code in the watched threads |

Only the choices were built. `MAX_ROUNDS_IN_FLIGHT` is gone: gates and bytes in flight already bound the batches.

## Measured

The longest operation of Java clients with the generated configuration, through routers, in seconds. No operation failed.

Five virtual machines at light load, one run of each fault, 10 to 15 s long:

| Fault of the active | Longest | Elections |
| --- | --- | --- |
| Cut off from the storage nodes | 2.29 | 1 |
| 400 ms of delay | 0.44 | 1 |
| Cut off from the clients | 0.46 | 0; the other router reaches it |
| Cut off from everything | 0.31 | 1 |
| Both servers cut off from the storage nodes | Until the fault ended | 0 |
| 400 ms of delay on both servers | Until the fault ended, probably because `client.rpc-timeout` was 400 ms too | 1 |

`keelfs-bench outage` with everything on one 8-core virtual machine, 500,000 blocks, 2,000 operations a second, servers without their warm-up:

| Fault | A quiet machine (p99 4–6 ms) | A slow one (p99 17–48 ms) |
| --- | --- | --- |
| Planned | 0.24, 0.05, 0.05 | 0.54, 0.18, 0.19 |
| Killed | 0.08, 0.16, 0.15 | 0.12, 0.38, 0.47 |
| Paused | 0.43, 0.34, 0.33 | 0.91, 0.48, 0.54 |
| Stuck apply thread | 0.28, 0.29, 0.29 | 0.33, 0.44, 0.45 |

With the default warm-up, on a shared machine with 100,000 blocks, the first three planned failovers took 0.06, 0.06 and 0.04 s.

There was no false election in these runs, in three minutes of overload with the whole cluster on two shared cores, or in the `setXAttr` burst.
Those calls have also become cheaper, so that run does not show the gain of the thread by itself.

## Mistakes

- The backoff first ended 5 s after the election. Stalls of 0.9 s that followed the active role then caused 10 elections in a minute. It
  now ends after 5 s without a deficit.
- The election with both servers delayed was needless. The active measured its own delay one round trip before it could hear of the
  standby's. The confirmation time now includes that round trip; only the simulator has repeated the case.
