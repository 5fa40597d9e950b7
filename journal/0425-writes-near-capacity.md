# Writes near capacity

[0421](0421-hung-and-full-volumes.md) left two ways for a write to fail while the cluster had space. Only the chosen options were built.

## Concurrent blocks

Placement compared one block with a heartbeat's free space, however many blocks it had just sent to that node.

| Option | Result |
| --- | --- |
| The node reserves space, or calls `fallocate` | The write request has no block size |
| The server refuses a node whose space is reserved | 600 open small files would reserve 75 GiB, and fail on a small cluster that is empty |
| Reservations only rank the nodes of one rack | At replication 2, a rack of nearly full nodes still fails the write |
| **Two members need unreserved space if any node has it; for the others the rack comes first** | Chosen. A wrong guess costs one copy to another rack. |

Bytes that are already written count twice until the block closes, which only makes a node less preferred. Repair copies reserve nothing,
and a new active server does not know the earlier reservations. `storage.reserved-space` absorbs both.

## Appends

The node moves the finalized replica with the code that installs a copy, so the new file is durable before the old one goes to the trash.
The move happens during pipeline setup, and by estimate takes 2 s for 128 MiB on hard disks. Moving in mid-block would have to replace the
file under its readers, and was not built.

The simulator missed both because its checks accept any refused write during a fault, and a full disk is a fault.
