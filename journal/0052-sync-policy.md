# Sync at hsync and close, not at every packet

## Problem

`hflush` survives process crashes but not a power loss. A node cannot see which packet ends a flush, so making `hflush`
save data means syncing before every ack. If that were cheap, it would be the safer default.

## Options

Both are built; `transfer.sync-on-flush` selects the second. To give it its best case, packets that arrive back to back share
one sync, up to 16 of them. `keelfs-bench stream --phases stream,flush`, three storage nodes on one 8-core virtual machine,
three runs each in turn. The slow disk was limited to 600 operations and 450 MiB a second, for the three nodes together.

| Disk, clients | Measure | Sync at hsync and close | Sync before every ack |
| --- | --- | --- | --- |
| Fast, 4 | Streaming write, MB/s | 284–311 | 266–291 |
| Fast, 4 | `hflush` a second | 4,027–5,660 | 1,498–1,950 |
| Fast, 1 | Streaming write, MB/s | 133–224 | 107–118 |
| Slow, 2 | Streaming write, MB/s | 160–161 | 23–26 |
| Slow, 2 | `hflush` a second | 1,780–2,840 | 45–47 |
| Slow, 2 | `hflush` p99, ms | 1.6–2.9 | 102 |

## Decision

Off by default. On a fast disk with several writers streams lose only 6%, which is what we hoped to see everywhere. On a
disk as slow as the hard disks that hold 40 TB a node, they lose 85%, and the writers that pay mostly never flush. Turn it on
for flash, when applications call `hflush` and expect `hsync`.
