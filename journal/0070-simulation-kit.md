# The simulation kit

**Problem.** Every module needed fault tests that replay exactly, and the whole system needed 100,000 seeds.

**Decision.** One thread and one event heap implement `NodeRuntime` for all nodes (`keelfs-sim`). The choices below were
made from the cost model, not from a comparison of builds.

| Choice | Alternative | Why |
|---|---|---|
| A task runs in one step. A crash inside it is a trap at the Nth disk change, which unwinds the stack and freezes the disk. | A real thread for each worker, released one at a time | A thread hand-off costs microseconds, a step tens of nanoseconds. The price is that data races are invisible. |
| Messages pass by reference, with only their size checked. | Serialize each one | They are immutable. The parsers are fuzzed separately. |
| A file keeps an undo log of unsynced changes, and power loss reverts each sector to a random version. | A durable and a cached copy | An append copies nothing, and versions between the two extremes occur. |
| Directory changes are durable in order only if they touch the same name. | ext4's total order | POSIX promises no more, so a missing directory sync fails. |
| A partition is silent and holds messages back. | Drop single messages | The protocols run on TCP. Loss and duplication come from resets and retries. |

A whole-system seed takes about 60 ms on one core ([0024](0024-whole-system-simulator.md)).
