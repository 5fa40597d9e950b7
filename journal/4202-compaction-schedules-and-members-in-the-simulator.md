# Compaction, schedules and outdated members in the simulator

**Found by** a developer (a model), who compared the simulator's workloads with the features.

| Was missing | Workload | Check |
| --- | --- | --- |
| Compaction | Two gateways, and a client that uploads, opens, appends to, truncates, renames and concatenates their objects | `CompactionChecker` |
| Schedules | Half of the seeds with snapshots keep changing rules of 1 and 2 s | `ScheduleChecker` |
| Member changes beside snapshots | The options can be combined | |
| Member changes beside restores | `SequentialMemberChanges` follows the runbooks. A third of the restores return to the first members. These backups start at a checkpoint, which no simulated backup had. | Every file equals its backup |
| Stopped and outdated members | Removed members are stopped for good, files are updated at random, and one machine misses all changes | Progress, with a new file only for a machine whose file lists no current journal node, or no current server |

A rule that is removed and added again can reuse a name. The first version skipped reads of such a snapshot, which a reviewer (a model) objected to. A read must now match that snapshot, or a later one of its name.

A simulated writer's bytes are a function of its block, so a copy does not hold its object's bytes. It stands for the blocks that its gateway has read, and the object must still have those at the swap.

## False alarms

| Violation | Cause | Change |
| --- | --- | --- |
| A call took effect twice | The smallest retry cache had four eviction marks, and the gateways made seven clients. Their calls have no request hash, so the filter of evicted clients does not cover them. | Seeds with compactions have at least eight marks. |
| A snapshot changed | A postponed compaction changes the hidden S3 attribute in place, by design. No call reads it in a snapshot. | The copy omits that attribute. |
| A needless copy | `RepairChecker` counted a copy as running, 8 s after its target had lost power. The server had an unknown outcome, which it does not journal. | A copy ends with the process that received its order. |
| A storage node never found the servers | It was cut off while they were replaced. The simulated operator had updated its file, but not restarted it. | The operator goes by the file that the process has read. |
| A journal node never caught up | It was stopped before it learned of any commit, and both of its peers were replaced. A formatted node takes the members from no server, by design. | The runbook now names this case, and the operator gives it the current file. |

## Planted bugs

Seven new ones are caught. "A schedule repeats a period" needed 43 seeds, and the others at most 4.

"A compaction undoes a change of its object" was missed in 200 seeds at first, for two reasons. The other client's change seldom fell between a copy and its commit, so half of the
jobs now make such a call themselves. And the simulator's tables of 64 KiB refused the compaction of every truncated file, for lack of space for attributes, so these seeds have 256 KiB.
