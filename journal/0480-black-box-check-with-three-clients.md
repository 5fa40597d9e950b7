# The black-box check with Java, Go and Rust clients

The earlier checks ([0320](0320-black-box-check-of-the-runbooks.md)) read only through Java streams with the generated configuration. They
therefore missed 0.1.0's short reads and wrong checksums. This check adds the other clients, whole answers, routers and the new
promises. Its author, a model, wrote none of the code under test, and other models reviewed each lenient change.

No black-box run lost saved bytes, broke linearizability, repaired late, or copied or deleted without need. The runs found **wrong bytes through the Go
and Rust clients**, both now fixed. **The last run did not pass**: 170 Go and Rust calls failed in one partition (K). The last simulator run found a
**loss of flushed bytes** (L).

## Checker changes

| Change | Effect |
| --- | --- |
| Go, Rust, and Java with Hadoop's defaults. Reads, lengths, checksums and locations are compared with values computed from the bytes. | Stricter |
| P2's waiting rule: 30 s plus 1 s for delivery, refusal within 1 s, no blocked read, no effect after a closed connection | Stricter |
| Faults of metadata servers and journal nodes permit no failed Java call. A deletion keeps the block's racks. | Stricter |
| P5's formula has the 256 KiB floor, and counts one rack's nodes unless there are more racks than replicas | More lenient. The review found that it first gave replication 2 too much time. |
| While the balancer runs, a copy of a block with exactly its target is a move | More lenient |
| Go and Rust calls may fail where the manual says so | New clients |
| After run 18, a read may fail with a changed block list while its file is deleted or overwritten, as P4 says | More lenient |

## Set-up

Each run has three clusters of 13 virtual machines: clients, an overloading user, 2 metadata servers with routers, 3 journal nodes, and 6 storage
nodes in 3 racks. Clock offsets were at most 4 ms.

| Cluster | Difference |
| --- | --- |
| Mixed | Replication 1, 2 and 3 |
| Damaged | Empty and old disks, and flipped bits in 100 replicas of one node; from run 21 on, five times up to 400 |
| Upgrade | Starts on 0.1.0 with its client configuration, upgrades node by node under faults, and finalizes after 6 minutes |

The first 7 minutes overlap random kills and pauses with power losses (one machine, a rack, a journal majority, everything), full, one-way and
partial partitions, delay and slow disks. The other 8 have manual safe mode, 35 s without a server, overload, stalled reports, hung and full disks, a
node that is down past its repair deadline, the balancer, a decommission and a rolling restart. Run 19 lasted 6 minutes, with five power losses of
everything and five partitions. Run 23 had only a shorter list of the first 7 minutes' faults, with 14 corruptions.

## Runs

| Run | Commit | Calls | Violations: mixed | Damaged | Upgrade |
| --- | --- | --- | --- | --- | --- |
| 18 | `0063483` | 3.64 million | 1 (J) | 0 | 213 |
| 19 | `1003da5` | 1.30 million | 0 | 1 (G) | 242 |
| 20 | `bdf7156` | 3.03 million | 2 (J) | 1 (G) | 254 |
| 21 | `011e04c` | 3.36 million | 0 | 3 (H, H, I) | 281 |
| 22 | `cb5a11b` | 3.41 million | 0 | 4 (H) | 290 |
| 23 | `4dd5300` | 1.59 million | 170 (K) | 0 | 226 |

Every violation of an upgrade cluster came before its last metadata server was upgraded, except one failed Rust write in run 19, when a 0.1.0
storage node stopped. Nearly all are 0.1.0's known errors in checksums and block locations, which shows that the new check can fail. The others
were failed Rust writes, and a failed read of an open file 14 s after a power loss.

In run 20 the provider lost a metadata machine of the damaged cluster after a minute, with its fault log. That cluster ran on with one server, so its
repair time was not checked. The first start of run 21 named run 20's machines by mistake; they refused it, and it recorded no call. In runs 21 and 23
one upgraded server started without `--behind-router`, apparently through a race in our script, exited, and was started again.

On one machine, runs of 3 and 9 minutes had no violation, and an upgrade had 78 from 0.1.0 and one failed Rust write.

## Findings

A to D came from reading the failures that the checker permits during faults.

| Id | Finding | State |
| --- | --- | --- |
| A | After a whole pipeline lost power, a writer replaced members in a loop for up to 491 s | Fixed: [0435](0435-recoveries-that-drop-the-wrong-member.md). Not seen in later runs. |
| B | One node that reached no other storage node failed a Java write at replication 3 | The same |
| C | A router on a partition's minority side failed Go and Rust changes after 2 s | Fixed for Rust, and documented for Go |
| D | A freshly partitioned rack used up a Java writer's retries | Fixed in `bdf7156` |
| G | **Go returned a corrupt replica's bytes with no error** | Fixed: [0493](0493-findings-of-the-last-checks.md) |
| H | **Rust returned wrong bytes with no error.** It rejects a corrupt packet, but then takes that connection's next packet for the missing one. | Fixed in `4dd5300`. Of 240 reads with a third of the replicas corrupt, 42 were wrong and 13 failed before it, and none after. |
| I | A Rust read failed when a storage node restarted. From its source, one broken connection can use up all replicas. | Documented |
| J | A Java read failed with a changed block list while its file was deleted or truncated | P4 allows it. The checker still flags it for a truncation. |
| K | A partition and a paused journal node left both servers without a majority for 3 s. Both routers sent clients to their next address instead of holding the calls, and Go then failed for 5 s more. | Open at `4dd5300` |
| L | Seed 49245514: **lease recovery closed a block at 893 of 1,436 flushed bytes.** Two members had lost power. The third answered that its volume was unavailable, and when that volume returned, `RecoveryAttempt` took the old answer for a loss. | Fixed afterwards ([0493](0493-findings-of-the-last-checks.md)) |

H needs a corrupt replica of more than one packet, which 100 corrupted replicas never gave.
Java calls can also fail while the active server reaches no storage node, and writes do if no standby can take over. For some
seconds after a power loss of everything, a read of an open file can fail.

## Promises

Run 22 is the last full run. Its commit differs from run 23's only by H's fix.

| Promise | Evidence in run 22 |
| --- | --- |
| P1, I4: changes survive and take effect once | 2.10 million answered namespace calls are linearizable |
| P1: saved bytes survive | Every lease recovery and final read, after 93 power losses of a machine; 178,535 closed blocks had their minimum replica count |
| P2: changes are refused | 7,022 refusals and no evaluated change in 6 manual safe modes; reads worked and no order came in the 3 with no fault near |
| P2: waiting | The longest wait was 30.002 s. The slowest of 1,360 refusals took 43 ms. 755 reads and renewals passed a waiting change. 89 changes whose connection closed had no effect. |
| P3 | 35,878 copies and 30,357 deletions were justified |
| P4, I13 | 767,533 answered reads, none stale. Of 189,609 whole answers, **4 were wrong (H)**, and 255 from 0.1.0's servers. |
| P5 | 6,083 blocks needed repair, and none was late. All 6 leaves of safe mode are in the audit trail. |
| Decommissioning | 8,489 blocks had their target elsewhere |
| Hidden faults and planned actions | Of 1.07 million calls that must not fail, 35 failed, all on 0.1.0 |
| I14 | Under another user's load no call failed, and the slowest namespace call took 336 ms |

## Simulator

| Commit | Seeds, from 48,000,000 up | Failed | Planted bugs caught |
| --- | --- | --- | --- |
| `0063483` | 272,000 | 0 | 28; one no longer compiled |
| `1003da5` | 120,000 | 3 | 29 of 29 |
| `bdf7156` | 120,000 | 3 | Not run |
| `011e04c` | 200,000 | 0 | 29 of 29 |
| `cb5a11b` | 144,000 | 0 | 29 of 29 |
| `4dd5300` | 48,000 | 1 (L) | Not run |

| Seed | Cause | State |
| --- | --- | --- |
| 48357502 | A node refused all of its volumes after a save of the epoch timed out | Fixed: 0493 |
| 48326242, 48390082, 48541982 | `DiskChecker` counted a finalization that had timed out as synced | The checker is corrected, and reviewed |
| 48606571 | It required synced bytes that no client had seen acknowledged, and that pipeline recovery had discarded | The same |
| 48607803 | A new active could not hear the target of its predecessor's move, and copied the block for a draining node | Still fails. P5's text allows that copy. |

For 0.1.0, about 150,000 seeds and 143,000 of the journal simulation passed, and 26 planted bugs were caught.

## Not tested

- Torn sectors, five journal nodes, clock jumps, backups, rollback safe mode, `declare-lost` and maintenance on separate machines.
- A router on a client's machine, the HTTP gateway, quotas, ACLs and the C++ client.
- Go and Rust writes of more than one block. They read such files.
- Overload that saturates the server's processors: 800 threads got only 2,000 to 4,000 large opens and changes a second in run 18.
- Most of the balancer's copies came within 20 s of a lost node's return, and passed as repairs. Its deletions were checked.
