# Every combination of faults on an open block

**Found by** a developer (a model), in [1551](1551-one-rule-for-an-open-blocks-length.md): random seeds missed three planted bugs in the rule for an open block's length.

**Cause.** A seed damages at most one replica of a block, and seldom stops or restarts all other members before a reader comes. More seeds were not tried.

**Fix.** `OpenBlockFaultCombinationsTest` enumerates the cases. A member keeps running, restarts, returns on an old or an empty disk, stays down, or is declared lost. The writer is Java or Go, and creates or appends.
No reader may get less than the synced bytes, every reader must get a length if a member has kept running, and the recovery must keep what a reader got. The product passed every case.

| Planted in the source | Caught by |
| --- | --- |
| A restarted member's replica counts as complete | A reader gets 400 of 900 synced bytes. |
| A reader trusts no single member of an append | A reader gets no length beside a running member. |
| Recovery takes an unreachable member for empty | The block is closed at 400 bytes. |
| Recovery trusts a single restarted member | Caught too |
| A reader needs no two witnesses, or no answer from every member | Not caught. The waits earlier in the same rule seem to cover both within the fault model; that was not proved. |

**Not covered:** corrupt replicas, and a restart of the servers meanwhile.

**Still missed by the simulator:** bytes that are visible before their sync, because it runs no packet pipeline. Tests of the data port cover that.
