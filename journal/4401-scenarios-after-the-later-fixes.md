# The scenarios at full scale after the later fixes

Commit b353beba on an otherwise idle virtual machine with 32 processors. The commands are those of [3572](3572-overload-at-full-scale.md), with 95 million blocks. No run was rejected.

| `bin/keelfs-bench` | Result |
| --- | --- |
| `report-storm --warm-up 10`, three runs | All pass, with no copy. Heartbeat p99 34–46 ms after the restart, and 41–52 ms after the pause |
| `mass-replication --event return` | Passes: no copy, `fsck` is right, and trims have started. Call p99 430 ms in the first 8 s |
| `stale-replicas` | 100 deletes for 100 old copies |
| `late-rack` | 309,308 copies as expected |
| `late-rack` on six cores | **Fails, with 8 more copies** |

**The eight copies are repairs that the benchmark does not expect.** The log has exactly eight lease recoveries of the dataset's open files, and eight copies of open files' blocks within 50 ms of them, each with two of three replicas.
An open block that lacks a member for 2 minutes is closed, and only a slow run lasts that long. An independent tester (a model) had predicted this. The benchmark's count is not corrected yet.

A rack of small blocks, as in [3570](3570-the-order-rate-of-a-rack.md), took 18.3 s against the stated 15.6 s, with exactly 1,464,324 orders and no failed copy. That is one run, without client load.
