# Black-box runs on separate machines

## Set-up

Twelve virtual machines: one for the clients, 2 metadata servers, 3 journal nodes, and 6 storage nodes in 3 racks. Each had
1 to 4 cores, and round trips took about 2 ms. A power loss dropped the unsynced writes of the data disk, but tore no sector. The
absence timeouts were 20 s, and checkpoints came every 8,000 records (except in run 1). Faults were drawn at random, a few
seconds apart, and many overlapped.

| Run | Commit | Minutes | Faults | Calls | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | `bd80488` | 4.5 | 30 | 229,000 | No violation; one client setting was wrong |
| 2 | `eff9306` | 35 | 211 | 1.6 million | **Failed**: late repair, and a replica removed without an order |
| 3 | `20292f4` | 32 | 216 | 1.4 million | One finding, which was the checker's error. No violation **under the corrected checker**. |
| 4 | `b432cee`, after the last product change | 5.5 | 44 | 275,000 | No violation |

Run 3 had 53 power losses (23 of every server, 11 of a journal majority, 10 of one node), 46 pauses, 41 kills, 30 lost disks,
17 partitions, 11 slow disks, 11 planned failovers and 7 manual safe modes. Three of the lost disks were whole machines, one
of each kind. It judged 8,825 copies and 8,478 deletions, and 78 blocks that needed repair before a deadline. The commit of
run 4 has had no run of 30 minutes.

No run lost saved bytes, returned a stale read, or broke linearizability.

As a control, the storage nodes of `b432cee` ran with their sync calls removed. One power loss gave 443 violations, for
vanished replicas and for blocks left with none. That recording was stopped before its final reads.

## Product findings

| Finding | Cause | Resolution |
| --- | --- | --- |
| `hflush` failed after exactly 25 s, at the moment its pipeline recovered (20 times in run 2) | Hadoop's write timeout also limits a whole flush, and the generated configuration made it equal to the read timeout | A longer write timeout. None in runs 3 and 4. |
| A finalized, current replica was removed with no order (once in run 2) | An append chose a node that had just received a repair copy, and the pipeline transfer replaced that copy | A transfer resumes such a replica, or is refused |
| 1,065 blocks were repaired up to 8 s late (run 2) | 2,600 blocks of at most 64 KiB took 18 s. The rack rule sent 84% of the copies to one node, at 4 concurrent copies of 18 ms each. The stated time counted only bytes, over all nodes. | **The promise changed, not the speed.** A replica now counts as at least 40 ms of bandwidth, and with few racks only one rack's nodes count. |

More concurrent copies of small blocks would be the real fix for the last one. Under the new formula that repair is allowed about 140 s,
so late in a long run no outage lasts until its deadline. Runs 3 and 4 therefore took a storage node down in their first minute.

## Checker errors

Each was a copy that the checker called needless. Someone other than the checker's author reviewed each diagnosis.

| Flagged | Wrong assumption | Change |
| --- | --- | --- |
| 76 in run 2 | An absence starts with the fault. It starts with the last heartbeat, up to 1 s earlier. | One heartbeat interval, in the copy check only |
| 2 in run 2 | An order arrives within 20 s. These were sent into a 24 s partition, and the node refused them. | The decision window reaches back to the start of that partition |
| 1 in run 3 | An order concerns the current generation. This one waited 7 s on a paused node, across an append, and was cancelled. | It is judged against the generation that it names. If the history lacks that generation, it is counted as not judged; none was. |

## Failed calls

The promises allow a call to fail, and some did despite the client's retries. In run 3, 16 of 147,000 stream calls failed
because no usable pipeline was left, and 66 of 363,000 reads failed. Of those reads, 30 could not get the length of an open
block, and 36 found that the file had changed under the stream.

A rolling restart of every node under the same load failed no write and no namespace call. Five reads among its 96,000 calls failed in
those same two ways.

## The manual

The cluster was installed from the release archive with the commands of `docs/deployment.md`, as the user `keelfs`. These
runbooks worked on `eff9306` or `0039d84`: replacing each kind of machine, rolling restart, decommission, rack maintenance and
`declare-lost`, leaving a stuck safe mode, and backup and restore. The restore's `restore-trash` ran after the override
instead of before it, and still recovered a deleted file. A disk was replaced, without its optional `declare-lost`.

Not tried: the systemd units (nodes ran in the foreground), a changed host name, and an upgrade between two versions.
