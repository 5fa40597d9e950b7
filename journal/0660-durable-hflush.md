# `hflush` saves its bytes

## Problem

From the project's own records (K9, K39): a power loss of every member dropped bytes that `hflush` had acknowledged. Both checkers excused
that, and after run 25 also the failed reads that followed.

## Cause

`transfer.sync-on-flush` was off by default ([0052](0052-sync-policy.md)).

## Fix

It is on. Syncing only short packets would be wrong, because a flush can end on a full one. A member now asks its socket for further input
after each write, and one sync covers every packet that arrives within 50 ms, where it covered at most 16 that had arrived back to back.

The black-box checker and the simulator know one acknowledged length, which survives every fault. The excuse of commit `dc90e2f` is gone.
The simulated client syncs every packet. The draw that chose between flush and sync now chooses whether faults can fall between the write
and its sync.

## Checks

`PipelineWriteTest.syncsEveryPacketBeforeItsAck` and `sharesSyncWithPacketThatArrivesDuringWrite` failed before the change. Two cases of
`FileCheckerTest` that asserted the excuses now assert the violations. No real power loss was tested.

## Cost

Every ack waits for a sync, also for writers that never flush. 0052 measured up to 85% less streaming throughput on a slow disk. A sync
covers at most the client's window.
