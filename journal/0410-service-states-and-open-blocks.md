# Service states and open blocks

## Problem

An append used every holder of the last block, also a decommissioned one. If the other holder failed, synced bytes were only on a
node that the operator had been told to stop. `fsck` and `wait-healthy` looked at closed blocks only, and reported nothing.

## What we found of the same kind

Eight tests in `ServiceStateTest` fail on 1304c9b, with the new status fields added so that they compile.

| Path | Was | Is |
| --- | --- | --- |
| Append, truncate | Any holder | No decommissioned node. A draining one only while the others lack the target. |
| `updatePipeline` with a node chosen before its decommissioning | It stayed decommissioned | It drains again |
| The last other holder fails | The same | The same |
| A block is closed before its draining member has reported it | The node was decommissioned with the only replica | Awaited replicas keep it draining |
| Trim | Could keep only the replica on a node in maintenance | Such a node is no survivor |
| Witnessed deficit | Counted leaving nodes, so their replica hid a loss | Counts as the target does |
| Read order | Ignored the state | A decommissioned node follows the healthy ones |
| Remaining capacity | Included leaving nodes | Does not |
| `fsck`, status, `wait-healthy`, the preview of `declare-lost` | Closed blocks; `wait-healthy` also ignored lost ones | Open and closed |

## Options

- Refusing `updatePipeline` would fail a correct writer, so the node's state gives way instead.
- Draining again for every block below its target would flip all running decommissioned nodes at each node failure. It happens only
  when the block would be unreadable.
- "Two scans in a row agree" made a wrong decommissioning unlikely. Pipeline events now remove a node from a scan's candidates, which is exact.
- Counting every member without a reported replica as missing would keep `wait-healthy` waiting on any busy cluster. It counts only with
  evidence: journaled bytes, or a loss that this server saw. So a member whose disk was emptied before a server restart is missed if the
  block has no journaled length.

## Why the checks missed it

The simulator cancelled a decommissioning after a short time, restarted every stopped node, and read the files only then. The black-box
checker looked at a node's blocks once, when it first showed as decommissioned. `ServiceStateChecker` now checks each committed record,
and the append profile favours decommissioning.
