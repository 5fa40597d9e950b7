# Feature and wire versions

## Problem

Release 0.1.0 (`1304c9b`) could not change a format under a running cluster. The handshake demanded an equal protocol version, a
record an equal format version, and a checkpoint exactly its nine tables in their order. Replay derived ids from the allocators. The
next release needed new records, a new table, compressed chunks and a new report encoding, and had to run beside those binaries.

## What the old binaries tolerate

| Input | 0.1.0 | Use |
|---|---|---|
| An unknown field in a handshake message | Ignores it | `max_wire_version`; absent means 1 |
| Another `protocol_version` | Refuses the connection | So that number is frozen |
| An unknown checkpoint section | Ignores it | The feature version's section is always written |
| An unknown table, even an empty one | Refuses the checkpoint | Tables added later are left out while they are empty |
| A chunk key with a prefix | Checks only the suffix | Keys name their table at either version |
| A record with an unknown edit **and an operator action** | **Applies only the audit entry** | See below |

The last row nearly made finalization silent: an old standby would have skipped the record, and then misapplied later ones. So the
record that raises the feature version also carries it as its format version, at which an old server halts, and a checkpoint's manifest
does the same. Other records keep format version 1.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Negotiation | Offer version 2, and reconnect with 1 after a refusal: an old peer logs a warning for each attempt, and a report storm needs twice the handshakes | One extra field each way |
| Numbers | One for each of the seven protocols, and flags for features | One sequence for both purposes. The wire version then also tells whether a peer may be finalized. |
| Table order | The code's order, with a full rewrite whenever the stored order differs | The loaded checkpoint's order, with new tables behind it, because layers refer to tables by index |
| Storage nodes' versions | In the roster: an old standby would drop the field, and a rolled-back node would leave a wrong value | The last heartbeat. After a restart of the server, a node that is down has to return or be declared lost. |
| The version on storage and journal nodes | Stored | Learned from heartbeats. They read both formats, so a late value only delays the new one. |

Finalization probes the other servers and then appends. A node that is rolled back between the two is not seen; it is then refused like
any old node, and loses nothing.

## Test

`UpgradeIT` runs the real 0.1.0 binaries under the black-box workload and its checker. A server that cannot load a checkpoint falls back
to replaying the log, which no client notices on a small cluster, so the test also reads the servers' logs.

Starting a quarter of the simulator's seeds at version 1 shifted every trace, and `SimulationTest` then failed because none of its 300
seeds had restored an old journal disk. That fault needed to be drawn twice for one node. Any earlier fault on the node now takes the snapshot.
