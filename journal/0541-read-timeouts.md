# Read timeouts for dead racks and cold nodes

## Problem

Reads took 7.0 s in `rack-dead`, against a target of 5 s. Yet on two cores the same `client.data-timeout` was too short: the open of a file
that was being written failed ([0493](0493-findings-of-the-last-checks.md)).

## Dead racks

A stream waits one timeout on its connection, and then tries the same node again: first each cached connection, then a new one. With two
replicas in the dead rack it can repeat that. The benchmark also adds up two consecutive reads of one client.

| Change | Longest read in `outage --fault rack-dead`, on a busy machine |
| --- | --- |
| None | 7.0 s (one earlier run) |
| Cached connections expire after one timeout, and the second location is in another rack | 5.5 s (one run): two reads of two timeouts each |
| Also a timeout of 1.25 s instead of 1.5 s | 1.3, **5.8** and 2.5 s |
| The same with `--client generated` alone | 2.51, 5.01, 4.52, 2.02, 3.77 s. Four timeouts in a row just miss the target. |

A sixth run of the last row is void: a signal from outside the benchmark ended its three paused nodes.
The first two changes were not measured apart. The benchmark has one replica in each rack, so the order of locations should not matter there.
The run of 5.8 s misses the target and was not traced. It equals five timeouts less one period, which a connection that entered the cache after the
fault would explain. Disabling the cache would add a connection to every random read.

## Cold nodes

The client asks each member for an open block's length once. Hadoop rounds that timeout up to a multiple of the ping interval, so it is
still 1.5 s. A node's first RPC call loads classes: a call to itself took 0.1 to 0.6 s on a busy machine, the server's start included.

| Option | Verdict |
| --- | --- |
| Answer a ping with a retryable error, as routers do | Rejected: the thread that would answer is the one that loads the classes |
| List each member twice | Rejected: applications see that list |
| Make one call before the node registers | Chosen |

On two cores shared with 30 busy processes, the first open took 1.13–1.36 s before the change and 0.63–0.73 s after it (three new clusters
each). Neither version failed in that trial. Three members that each take more than 1.5 s still fail the open.
