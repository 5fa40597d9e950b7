# Detecting a rollback, and never issuing an id twice

## Problem

After old metadata is restored, nodes hold replicas that it cannot explain. They must not be deleted as orphans, and their
ids and stamps must not be issued again.

## Detection

A stamp beyond the counter is evidence, but a lost `mkdir` or `delete` issues none. So nodes also send the highest
transaction and epoch that they have seen. Two traps:

- A deposed active sees exactly the same evidence. If it journaled that, every resumed server would have an uncommitted
  record, and would reload its whole state. It now refuses changes at once, but appends only after a journal round has
  confirmed that it leads.
- The restored log grows, by an election and by roster records, so it can pass the nodes' position before they are heard.
  Positions from other epochs are therefore compared with the log's end at promotion.

The finding is journaled, because a restart would otherwise forget it.

## New ids

| Option | Why not |
| --- | --- |
| Raise the counters above the highest reported values | An absent node may hold higher ones. |
| Skip a fixed distance | Two restores of one backup skip to the same values. |
| **An incarnation in the high bits**, one above the highest that any node has seen | Allows 127 restores. |

Stamps have 48 bits below the incarnation, which last 220 years at 40,000 a second. A block id's reuse count has 24. A hot
slot could use those up in half an hour, so an exhausted slot is retired, at a cost of 40 bytes for each 16 million blocks.
