# The simulator missed "Recovery takes an unreachable member for empty"

**Found by.** The project's own records ([1012](1012-fresh-seeds.md)).

**Cause.** The edit is not harmless: with two old disks and an unreachable third member, it closes a block short. But a seed damages only one
replica of a block, and since [0660](0660-durable-hflush.md) a power loss no longer shortens the second.

**Change.** `BlockRecoveryChecker` asserts the rule itself, from the delivered fence orders: a recovery that finds only restarted members has
asked every member that is not lost, and at least two. 1,500 seeds passed, with 152 such recoveries. Seed 515 caught the edit.

**Models.** The three SPIN cases that had not run since the journal model changed:

| Case, with `OLD_DISK` | States | Result |
| --- | --- | --- |
| `NO_LATE_PROMISE` | 55,414,280 | Holds |
| `LOST_WATERMARK` | 61,837,613 | Holds |
| `BUG_TRUST_RESTARTED_NODE` | 39,445,507 | Violated, as expected |

**All planted bugs.** 45 of 46 were caught, each within 520 seeds: 29 on 92860174, and the others with the new checks. "Recovery trusts a single restarted
member" took 30 seeds, against 14,053 in [0112](0112-biased-simulation.md). "A pipeline update commits a stamp that no replica has" was missed in 700 seeds,
and is caught since [1380](1380-planted-stamp-bug.md).
