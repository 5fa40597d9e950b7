# Recovery waits for a busy member

## Problem

`recoverLease` on 1,500 files, on healthy nodes that shared one CPU, ordered 735 and 1,110 copies. An attempt decided on a 1 s tick
as soon as one complete member had answered, so a member whose fence was still queued became stale. That breaks I8.

## Rule

A member is left out only if its order has failed or its node has stopped. A node has stopped if it has sent neither a heartbeat nor a
fence result for 2 s, or no fence result for 15 s. Those times belong to the node (`FenceSender`), not to the attempt, so a queue of any
length costs no copy, and a stuck node delays only the first attempts. The 15 s outlast the disk timeout, after which a node answers anyway.

Each node runs at most 32 attempts (`NodePermits`). Expired leases start only while fewer than 500 attempts are queued, so a client's
`recoverLease` does not wait behind all the files of a dead client.

## Options

| Option | Why not |
| --- | --- |
| Count 1 s from the first answer, or from the order's start | One slow verification of a large block still costs a copy. |
| Wait until the node is silent (10 s) | A dead machine would delay HBase's recovery by 10 s. `doesWithoutDeadMembersIfOneHasNotRestarted` allows 3 s. |
| Pace orders instead of attempts | A fast node could run 4,096 fences ahead of a slow one. It then drops the oldest, and refuses to finalize. |
| Close at the shortest complete replica, as HDFS does | It would also save the copy after a writer that died in mid-packet, but changes which bytes a recovery keeps. Not tried. |

An attempt that waits for an absent member gives up its permit, or 32 such attempts would block a node. It fences the others again when
that member returns, because they may have restarted. The first version did so only for answers that preceded the wait, and
`keepsMembersThatRestartedWhileTheRecoveryWaited` found 37 copies in 100 files.

## Checks

| Check | Copies and deletes |
| --- | --- |
| The reproduction, three runs | 0 |
| `MassRecoveryTest` with 50,000 files of a dead client and one slow node, simulated | 0 |

CI runs that test with 1,000 files. 50,000 need a 7 GB heap and 150 s, and were not run on real processes.

## Cost

The first recovery after a machine's death takes 2 s instead of 1 s. A member that sends heartbeats but is stuck costs 15 s, once.
Members with unequal lengths still cost a copy.

## Rack moves

A block that was written during a rack's absence is later moved to that rack. The status counts such copies in `rackMoveCount`.
`copyOrderCount` still includes them, so that no copy is hidden from a check that reads only that field.
