# Checks that had become weaker

**Found by** a developer (a model), who read every removal and change in the tests between 598b69a9 and e4900cab, and had written none of them.

| Check | What it had stopped seeing | Now |
| --- | --- | --- |
| `RouterTest` compares two attempts of a call | The whole trace field, because it carries the age | Only the age may differ. It must not fall, nor exceed the time since the call. |
| `load --absent-nodes` | A block that never gets a location: the load reopened its file without a limit | That is a wrong answer after 100 s. The option still checks no location against the dataset, because repair moves replicas. |
| The simulator's staged S3 file | A missing file, with the reason that a clock jump can expire it. Since [3154](3154-deleters-and-the-wall-clock.md) none can. | A violation again |
| The simulator's S3 commit | Any error "may have taken effect" | A violation unless the retry cache has taken as many outcomes as its capacity since the operation began |
| The black box, during faults of two nodes or below replication 3 | Any failed read | A Java client's read of a closed file must succeed if each block has a replica on an unaffected node. Writes, open files, and faults that overlap a server's restart keep the old rule. |

The other removals went with the code of feature version 3, or with the replica bound, whose checks [3001](3001-the-check-of-repair.md) replaced by stricter ones.

## Left as they are

| Check | Why |
| --- | --- |
| The simulated operator's early `declare-lost --blocks` | It needs the same proof from the disks as before. |
| `late-rack` accepts an open; a retried `addBlock` of a lost file gets an error | Both are documented behaviour, which tests assert exactly. |
| A refused length counts after eight seconds of answers | Not tightened. An open asks twice a second, and a shorter period needs a model of which answers it can miss. |
| No test starves a real thread | A test cannot keep a thread off the processors for a known time on a shared machine. |

**Tests:** `StorageFaultRulesTest.permitsAJavaReadOfAClosedFileToFailOnlyIfFaultsAffectEveryReplicaOfABlock`.
