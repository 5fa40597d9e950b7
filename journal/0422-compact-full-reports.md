# Full reports as slots and group digests

Full reports were 2.5 GB for each server, which dominates a restart on a real network. The server already has nearly every replica's id,
stamp and length in its block table.

The node sends the slots of 256 replicas in Elias-Fano coding, with the hash sum that volume digests already use. The server reads those
rows without a lock and hashes the values. If the sums are equal, the values are the node's list, whatever replay does meanwhile, and they
go through the unchanged locked update. The end marker's digest covers only applied entries, so a volume is complete only when every group
has matched or been sent in full.

A probe on one thread: a table of 95 million blocks, 300 volumes of 26,000 replicas in real inventories, serialization included, no sockets.
The machine had other load. Ranges are over four alternating rounds after the first, so the replicas were already in the map.

| For each replica | Five columns | Slot groups |
| --- | --- | --- |
| Bytes | 8.31 (no slot was reused) | 1.78 |
| Node, ns | 15.1–17.6 | 12.3–13.2 |
| Server, ns | 48–74 | 54–69 |
| Chunks for each volume | 7 | 1 |

The limit for random slots at this density is 1.66 bytes. A fixed width for each group would take about 1.93 (calculated). We expected the
server to gain too, and it does not: two cache misses of about 35 ns dominate (journal/0033), and reading the rows costs at least what
decoding did. It handles a seventh of the messages and a fifth of the bytes, which the probe leaves out.

Reports are applied during replay, so each block that is newer than the checkpoint would make a whole group mismatch. Acknowledgements
therefore carry the server's last stamp, and the node sends later replicas in full at once. A connection's first chunk goes without it.
