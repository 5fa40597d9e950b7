# Orders on their own connection, dialled by the active server

## Problem

HDFS hands commands to a node in heartbeat replies. A command then waits up to a heartbeat interval, a finished copy
cannot trigger the next, and heartbeats touch the state that holds the commands, which I12 forbids. The delete protocol
also needs answers: a survivor has to confirm its replica.

## Options

| Option | Verdict |
| --- | --- |
| Orders in heartbeat replies | Rejected for the reasons above. |
| Each node dials the active server | The first port layout assumed it. Every failover would open 900 connections on the apply thread, just when it drains the clients' backlog, and a node learns of a new active only with its next heartbeat. |
| The active dials a node when it first has an order for it | Chosen. A failover opens no connection, and closing the dispatcher ends the epoch's orders. It costs a fifth port on each storage node. |

Only the chosen option was built.

## What makes a delayed order harmless

- The dispatcher never resends. When a connection ends, its orders end with an unknown outcome, and the caller decides
  again from the current state.
- A node admits an order only if its incarnation, epoch and sequence number are above the last one's, and saves a new
  epoch before it acts. So an answer to a later order proves that no earlier one can still start.
- The sequence number is not saved. That looked like a hole, but an order is sent only after a handshake with one
  process, and a connection is closed before the next is opened. An earlier order therefore cannot reach a later process.
- "Cannot start" is not "has finished". A deletion can still be in a worker's queue when the confirmation arrives, so a
  node refuses to confirm a block that it is deleting.
- The first version named only the generation stamp in a deletion. rclone appends without a new stamp, so the deletion of
  an excess replica now names the length too.

## Checked by removing them

Each edit was made alone, and the 42 scripted simulations of repair and recovery were run.

| Removed | Failing tests |
| --- | --- |
| The epoch check on the node | 1: the deletions of two epochs cross and remove the last replica |
| The commit gate on orders | 1: replicas are deleted for a rename that never commits |
| The survivors' confirmation | 2 |
| The checksum verification by one survivor | 2: the only undamaged replica is trimmed |
