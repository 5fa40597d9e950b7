# A barrier before a new active repairs

## Problem

A black-box run ordered one copy twice. The standby was cut off for 5 s, in which the active copied a block and was killed. The standby was
elected, knew of the deficit from the log, and ordered the copy 1.2 s later. The first copy's receipt was still in a connection that TCP had
backed off. The node was not silent and its volumes were accounted for, so the gate saw nothing missing. That is a copy on account of an
incomplete report, which P3 forbids. The simulator had not flagged it.

## Options

| Option | Verdict |
|---|---|
| Journal each copy order | A record for each copy, to cover a few seconds after a failover |
| Wait a fixed time after every promotion | Delays every repair, and proves nothing |
| Trust a heartbeat under the new epoch | Heartbeats have their own connection, whose back-off ends at another time |
| A barrier through the report stream (chosen) | Proves that the node's earlier changes are applied |

The request is a new field of the acknowledgement, and a node answers only when asked, so old and new processes can be mixed. The server asks
when it first has a repair to start, because 900 round trips at the promotion would compete with the clients' reconnections. A node that
reconnects without resuming counts only once its new snapshots are complete.

A dead node never answers, and P5 leaves 10 s, so the wait ends after 5 s. A partition of 6 s or more closes the heartbeat connection, and with it
the stream. After a shorter one, Linux retransmits within 3.2 s. A node that stays cut off from the successor can still cause a second copy,
which `docs/guarantees.md` states. We first exempted silent nodes, but to a standby that was cut off itself, every node is silent.

`RepairGateTest.successorAwaitsTheReceiptOfItsPredecessorsCopy` counts two copies with the timeout set to zero.
