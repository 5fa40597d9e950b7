# Block tokens after a clock jump

## Problem

A black-box run set the active server's clock back by 24 hours. Its tokens then expired 14 hours before they were issued, by
the storage nodes' clocks, and every read and write failed until the clock returned. The fault model allows any clock to jump.

## Options

| Option | Verdict |
| --- | --- |
| State a limit of 10 hours of skew | The promise says that no clock matters |
| Follow the monotonic clock from the start of each process | A process that starts with a wrong clock stays wrong |
| Judge by the active server's clock alone | A failover or a forward jump would expire every outstanding token |
| Judge by the earliest of the node's and the servers' clocks (chosen) | |

Heartbeat replies carry the server's wall time. A wrong clock can now only make tokens last longer.

## The first second

That was not enough. A node learns of a jump with its next heartbeat, and in the next black-box run ten calls that started within
0.5 s of a jump failed. So a server now also dates tokens by the later of its wall clock and its start time plus the monotonic time
since. The heartbeats cover a process that starts with a wrong clock, and this covers a jump. The cost is that a server that starts
with its clock ahead issues longer tokens until it restarts.
