# Backup and restore

## Problem

A restored journal is an old disk on every node, which is exactly what the high-water marks exist to stop.

## Options

| Option | Verdict |
| --- | --- |
| Delete the marks everywhere | One forgotten machine stops the restored journal. |
| A new random journal id | Restores run on separate machines, which would have to exchange it, and it does not say which journal is newer. |
| Jump the epoch to the current Unix time | Chosen. No old mark is ahead of it, and it orders successive restores. A wrong value leaves the nodes non-voting, which is safe. |

The same number is the `restore_epoch` in every report. Without it, a node that was not restored would offer the old
journal's later checkpoints to its peers. It exits instead, and a metadata server that was left running reloads.

The restore does not choose the new incarnation. That must exceed every one that a storage node has seen, which is known only
once they have reported. So the restore journals a safe mode hold, and the operator's override starts the incarnation.

A backup takes committed records only. The uncommitted tail would save the last second after a disaster, but a later epoch may
have issued the same block ids and stamps for other data.
