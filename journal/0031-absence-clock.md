# Timing absences

## Problem

An absence must outlast crash loops, failovers and restarts, so its start is journaled. But a server may count silence only
while it is itself running and listening. A journaled wall time meets the first rule and breaks the second: after an hour's
power cut, a node that was absent for a minute before it would be declared lost at once.

## Options

| Option | Why not |
| --- | --- |
| Journal the wall time | Counts downtime and clock jumps. |
| The same, plus a minimum listening time after each start | Gives that node 10 s, not its remaining 9 minutes. |
| Keep the timer in memory | A server that restarts every 9 minutes never repairs anything. |
| **Journal a clock that advances only with listening time** | Costs one small record a second while any volume is absent. |

Listening time is counted by ticks of the heartbeat thread, and a late tick counts for two intervals at most.

## Changes to the planned table of timeouts

- **The 5% rule leaves out absent racks.** One rack of 45 is exactly 5% of 900, so as planned, a node that died elsewhere
  during a rack outage would have waited 60 minutes, just when its blocks have the fewest reachable replicas.
- **Every group rule needs three nodes.** One node of six is 17%.
- **The clock stops during a mass absence.** Otherwise, when enough nodes have returned to end it, the ones that are still
  booting are all past their timeout.

## The grace period does not restart

We first meant to restart it whenever coverage dips below the threshold. With fewer than 1,000 blocks, one block whose
receipts are in flight is such a dip, so a standby of a small, busy cluster might never become ready. The threshold now has
to hold when the period starts and when it ends.

## A wrong guess: silence was not the only effect of a pause

The report storm scenario showed no silent node after a 12 s pause, but up to 103 failed writes. The nodes had given up their
heartbeat connections, so for a moment placement found no responsive node, and `addBlock` failed for good. It is now
retryable while nodes are neither responsive nor silent. A later run showed the same for nodes that had reconnected but not
reported yet, so those count too.
