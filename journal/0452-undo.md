# Undoing uncommitted records

## Problem

Under load a deposed server always has a few uncommitted records. It reloaded 10 GB and every block report, and the cluster had no standby
meanwhile. That made a false election too expensive for a short timeout.

## Options

| Option | Verdict |
| --- | --- |
| Apply a record only after its commit | Every call would be validated against pending records too |
| Keep the state if the successor commits the same records | A resumed server appends records that nobody receives |
| An inverse for each kind of edit | Must also restore free lists and indexes, byte for byte |
| Log the old words of the tables, and actions for the state on the heap (chosen) | One hook in `RowTable` covers the tree, the allocators and the retry cache |

A replica in the map is described by its block's row, so a row may change only under the slot's lock, with the replicas taken out and put
back. The log runs backwards, so the start of a row change logs its end and the end logs its start. No replica is lost, even if an undone
block had reused a deleted block's slot.

## Checks

The simulator compares each server's bytes with a replay of the committed log. Before the leases had their undo actions, 10 of 430 seeds
failed; with them 62,500 pass. New state on the heap needs such an action, and only this comparison shows a missing one.

A real partition of 30 s still ended in a reload, which we attribute to the record of its storage nodes' return: they reconnect before
the journal nodes do. Returns are now undone too, and a later partition of 13 s ended with an undo. An undo took 6–7 ms from the demotion on a
busy machine. The cost of the log for each edit was not measured.
