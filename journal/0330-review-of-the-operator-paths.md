# A review of the operator's paths

Fault tests hardly exercise backup and restore, rollback, `declare-lost`, `trust-journal`, lease expiry, the trash and
decommissioning. A model that had written none of the code read those paths, and one write, one report and one delete. The earlier
reviews are [0090](0090-code-review.md) and [0171](0171-second-code-review.md).

## Fixed

Each test failed before its fix, except those of the command order and of the lost majority, which were written with it.

| Finding | Effect | Fix | Test |
| --- | --- | --- | --- |
| A lost volume is accounted for and has no replicas in the map, so no block seemed to need a draining node that was declared lost | It showed as `DECOMMISSIONED` with the only replica of a block, which invites wiping it | A node with a lost volume stays while any unreadable block is not declared lost | `RepairSchedulerTest` |
| Two journal nodes with empty disks are a majority for a backup | An empty backup and exit code 0, in the procedure for a lost majority | It waits for a committed transaction, and its end never moves back between attempts | `BackupRestoreIT` |
| The status shows the last census, which is empty after a promotion and old after a loss | `wait-healthy` let the operator stop the next node during a repair | The status says when the census is outdated; the command also waits for held blocks | `RepairSchedulerTest`, on the status only |
| `restore-trash` also restored the replicas that were written and deleted after the backup | They are `UNKNOWN`, so their space was never freed | The order lists the issued stamps | `RestoreTrashTest` |
| A restore order had the general timeout of 2 minutes, and ended at its first error | A failure was reported while the node carried on; one bad entry hid all later ones | A timeout of a day; every entry is tried | `RestoreTrashTest`, `OrderTest` |
| Nodes that have seen a later incarnation or epoch refuse every order until the override, but the runbook ran `restore-trash` first | It failed without a reason after a second restore of one backup, also in the black-box check | The override comes first, the server enforces that, and the error has each node's reason | `BackupRestoreIT`, `RestoreTrashTest` |
| Each lease check took the first 500 due leases | 500 unrecoverable files stopped the expiry of the others | The start rotates | `LeaseRecoveryTest` |
| Status calls on the active waited for a journal round, which the black-box check found | `admin status`, the status page and the metrics hung while the majority was lost | It then answers at once, as `NO_MAJORITY`; actions still wait | `AdminCallTest`, `OperatorCommandsIT` |
| An action whose server died gave only the connection's error | It looked as if nothing had happened | The message says that it may have taken effect | `AdminCallTest` |

Letting `wait-healthy` take a census of its own was rejected without a trial: on a busy cluster a census can always find some block
whose receipts are on their way.

## Left

| Finding | Reason |
| --- | --- |
| File ids have no incarnation, so a restore issues them again. An old stream or `PathHandle` can name another file. | It changes how stored records replay. The runbook now stops the clients first. Not reproduced. |
| After a restore, a block that was appended to since the backup is lost, although its replicas hold the old bytes as a prefix. | Fixed afterwards: [0300](0300-blocks-appended-after-a-backup.md). |
| The trust that `declare-lost --blocks` gives to single pipeline members ends with the epoch. | It errs towards waiting, and the command can be repeated. |
| A backup of one surviving journal node that was killed lacks its last second of commits. A first version of the test above met this. | See [0014](0014-backup-and-restore.md). |
| `LocalCluster.replaceDisk` and three small accessors ship, but only tests and benchmarks call them. | They need those classes' private state. |

## Found correct

No operator action is sent twice: `ClusterAdminService` repeats a call only after a refusal or a failed connect. A search for methods
and constants without a caller found none, and the product jars have no test or benchmark class. Every class that the invariant table
names exists, and the table now names those that were missing.

`restore-appended` and the two election fixes of the same day were read too, and no defect was found. Dropping the recovery for a
promise behind its mark opens no loss within the fault model: marks trail the log, so safety already rests on verification. Each
remaining way to lose a vote needs an empty, old or damaged disk. `0.1.0-with-replaced-block.zip` is a third fixture, whose log holds a
restore, its override and a `ReplaceBlockEdit`.
