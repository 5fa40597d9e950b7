# Recoveries that never end, or drop the wrong member

The black-box check on separate machines found both. Neither lost saved data.

## Every member lost flushed bytes

After a power loss of a whole pipeline, a client recovered 15–25 times a second for 46 s. Since journal/0430 a transfer's source sent
whatever it had. So each replacement succeeded, each recovery was then refused as too short, and the server offers dropped nodes again
(journal/0433). Hadoop's client does not count failed setups toward its limit of recoveries.

The source now refuses if it lacks the acknowledged length, so the pipeline shrinks and the write fails. The Rust client does not send that
length. For it, a node without a replica refuses the empty transfer once it has refused a recovery of that block. That path was derived
from the client's source and is tested only at the wire level.

## A first member is partitioned from the other storage nodes

It reported each next member until it was alone, and the write failed after 11 s.

| Option | Verdict |
| --- | --- |
| A node with two silent peers names itself | Rejected without a run: the second and third members share a rack, so a dead rack would remove the only survivor |
| The same, if all its recent targets are silent | Rejected: with two racks they can all be in the dead one |
| The heartbeat reply carries the server's `UNREACHABLE` suspicion | Chosen: only the server knows that the peers still heartbeat. An old node ignores the field. |

A pipeline that is not replenished has two members left just as the second link fails, so its first member waits up to 3 s for the reply.

On five local nodes of a busy machine, with a packet filter on the first member's connections to the other data ports, Hadoop's client then
finished its write in about 7 s: with the generated configuration, and with its defaults both with and without an earlier `hflush`.

The suspicion now removes members, which exposed a flaw in it: when most nodes died, none was suspected for a late heartbeat, and the links
to them counted against a survivor. Links to a node with a late heartbeat no longer count.

## A rack is partitioned from the other storage nodes

With those fixes, two writes still used up Hadoop's four attempts for a new block within 5 s. Their exclusions were not traced, but only two
of the six nodes were partitioned, so healthy ones were among them. More attempts alone would soon exclude every node of so small a cluster.
So the generated configuration has 10 retries, and a new block's first member also waits for the reply. When several machines die at once,
that adds up to 3 s to the setups that were already sent toward them. The effect on throughput was not measured.

## Why the tests missed them

The simulator's writer calls the replica store directly and tries one replacement. The local process tests had neither a power loss nor a
partition between storage nodes only.
