# Torn tails and damaged records

## Problem

A frame with a bad checksum is either a write that was never acknowledged, which must be dropped, or damage, which must not.

## Options

| Rule | Verdict |
| --- | --- |
| It is damage if an intact frame follows | Wrong. The sectors of one unsynced group reach the disk in any order, so a power cut could leave "damage" on two nodes, which no peer can repair. |
| Cut the log there, and rejoin as an empty node | Simple, but two nodes with different bad records stop the journal although every record exists. |
| Each frame records the synced length at its write | Chosen, for 8 bytes a batch. A later frame then proves that the bad one had been synced. |

Damage becomes a hole in the index, bounded by its neighbours' positions, and is rewritten in place. The fetch names the
position at the hole's end. Any log that contains that position is equal up to it, so the peer need not know that it is
committed. The first design fetched only committed batches, and could deadlock after a full restart, when the one node that
knew the commit position was the one with the hole.

Finding the frame after a hole means scanning for a header, and records contain users' bytes. Header checksums therefore
include a salt that only the node knows.

Damage to the very last group has no later frame. It is dropped like a torn tail, and the node is then an old disk
([0011](0011-empty-and-old-disks.md)).
