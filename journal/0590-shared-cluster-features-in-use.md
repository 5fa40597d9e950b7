# The shared-cluster features in use

The features had tests, but no large inputs, no cost figures and no whole HBase. Every run below shared 16 cores of a 32-core virtual
machine with other work, at load averages of 16 to 52 (lower for HBase). Runs are single unless a count is given.

## What broke

| Finding | Before | Change | After |
| --- | --- | --- | --- |
| A checkpoint encoded ACLs and quotas on the apply thread. Longest change with 90,000 of each, three alternating runs: | 240, 216, 165 ms | Copy arrays, and encode on the checkpoint's worker | 152, 69, 53 ms |
| Each user's first call parsed the whole group file. 500 users after a refresh, 200,000 memberships, three times: | 5.5–6.7 s | Parse once for each version of the file | 0.14–0.17 s |
| `lab:ana # note` and `lab:ana bob` dropped memberships silently, which disables an ACL entry that denies the group | | Strip comments, and reject the rest | |

The first checkpoint fix still built all messages before it serialized them, and left 85–141 ms. Suspecting a collection pause, the second
encodes one at a time. Neither the cause nor that step's own gain was isolated.

## HBase

`HBaseIT` passed at its first run, with 88,000 rows read back. The longest put took 22 ms through a failover, 31 ms through a cold restart
(a put needs no metadata call), 159 ms through a storage node's death, and 27 s through the region server's, of which ZooKeeper's timeout
and HBase's two 4 s pauses for lease recovery are 18. The job does not time flushes.

## Large inputs

The manual has the tables. Slow, and left so:

- `admin fsck PATH` checks 170,000 blocks a second, in slices of 128 on the apply thread. By extrapolation, a tree of 95 million blocks
  takes over 9 minutes of the command's 10. Without a path it uses the replication scan.
- Another user's change took 334 ms once, while 64 threads set a million ACLs. No election followed. The cause is unknown.
- The balancer ran only on megabytes, on tmpfs volumes. Its count of moved bytes starts again after a failover.

With Hadoop's shell and `dfsadmin`, quotas, ACLs, groups and a file in the trash were the same after a failover and a cold restart. In safe mode,
`-setQuota`, `-setfacl`, `-rm` and a WebHDFS `MKDIRS` changed nothing, samtools read, and the balancer paused.

## Cost: the target of 5% is not shown

`keelfs-bench sharing-cost --blocks 950000 --nodes 30 --clients 200 --rate 10000 --interval 20 --server-cores 0`, alternating with
`--control`, on 83583f2 without the ahead-of-time cache. Restart figures are medians of five.

| | Control | With the features |
| --- | --- | --- |
| Server µs for each call | 247, 277, 333 | 296, 254, 348 |
| Median latency, ms | 0.72, 0.75, 0.98 | 0.85, 1.14, 1.13 |
| p99, ms | 3.4, 5.2, 4.6 | 16, 173, 5.3 |
| Restart, s | 3.78, 2.99, 3.62 | 3.00, 3.70, 3.88 |
| Of that, from `blocks loaded` to `checkpoint loaded` | 0.09, 0.05, 0.05 | 0.39, 0.46, 0.45 |

The means differ by 5% for calls and 2% for restarts, but runs of one side differ by 30%. The last row is consistent, and is a tenth of the
restart. It was not profiled; candidates are the section's 2,000 lists and the first use of the records' generated `hashCode` in a cold JVM.

The three runs with the features also counted about 18,000 wrong answers each. Every printed sample was the benchmark's own error: it
compared a mode together with the ACL bit, 0x1000.

## Input files

Of 28 spellings of the configuration file and 23 of the rack file, none was misread. Of 43 of the group file, the accepted ones with another
result named other users or groups: names are case-sensitive, and a control character in a name is not rejected.
