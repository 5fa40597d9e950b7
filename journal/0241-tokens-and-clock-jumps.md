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

## What remains

After a server's clock jumps back by more than `token.lifetime`, its new tokens are refused until the next heartbeat, at most
1 s. A read retries through that. A writer that opens a pipeline in that second can fail, and loses nothing that was saved.
