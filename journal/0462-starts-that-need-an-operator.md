# Starts that need an operator

## Problem

Three starts could not succeed, and did not say so.

1. After the journal nodes were formatted again, the new namespace refused every storage node, met the threshold for zero blocks, left
   safe mode and acknowledged changes. These are lost when the operator returns to the real directories.
2. With every checkpoint damaged, a server went through the checkpoints and the trimmed log about once a second. Each attempt closed its
   listeners and journal connections, so it logged 12,000 lines a minute and showed the journal nodes as unreachable.
3. The wait for `trust-journal` was explained only in a log line, once for each lost election.

The simulator and the black-box checker missed all three because they stay within the fault model: they never format a majority or damage
every copy, and they judge clients' replies, not the status. `BlockedStartTest` now scripts each.

## A new namespace

| Rule | Verdict |
|---|---|
| Stay in safe mode until a storage node has registered | Closes the window before the first heartbeat, but a script that waits for safe mode before it starts storage nodes would hang |
| Hold while any node is foreign | One stray machine would stop the writes of a real cluster |
| **Hold while no block was ever allocated, and the foreign nodes are at least as many as the rostered ones** | Chosen |

A foreign node keeps counting after it stops, because stopping the storage nodes is a natural reaction. The short grace period does not
apply to an empty roster, so running nodes have 2 s to be heard. Changes that arrive before any storage node runs are still acknowledged.

## Damaged checkpoints

Halting would be simplest, but a chunk is also unreadable while the journal node with the only intact copy is down. The server now waits
between rounds, for 1, 4, 16 and then 60 s, on an empty state that stays connected. It lists the checkpoints every second meanwhile, so one
that an active server writes is loaded at once.

## Checkpoints by bytes

100,000 ordinary records are about 10 MB. The byte limit is 32 MB, half of what a starting server fetches ahead of its replay. A server knows
the bytes only at its polls, so it overestimates the backlog after another server's checkpoint by at most one poll's records.
