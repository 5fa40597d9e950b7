# A restore closed an open file at the length of a prefix copy

**Found by:** An independent tester (a model). A file with 5,000 synced bytes at the backup was later truncated to 1,000 and moved. The restore closed it at 1,000, and `fsck` was clean.

**Cause.** A copy of a sealed block holds only the sealed prefix, and is finalized. `SealRule` took a finalized replica, a later stamp or a replica on a member as proof of the writer's end.

| Option | Verdict |
| --- | --- |
| Trust no finalized replica beside a lost volume | Not enough. The prefix can be on a member, or the whole replicas can have expired without any loss. |
| Trust no finalized replica at all | Every file that was open at a backup and closed later would need `declare-lost`. |
| Let the backup record the open blocks' lengths | It would need the storage nodes, and today needs only the journal. |
| Mark such copies in their header (chosen) | A bit of the sequence number, which release 0.4.0 reads and keeps. |

**Fix.** Salvaged prefixes are marked, and so is a copy of a sealed block, unless its source says that it is all of an unmarked replica. They prove nothing. One is chosen only if it is longer than the best other replica.
The trash gives each node its longest replica, because a later stamp could hide a whole replica behind a prefix in the same way.
For a backup of version 4 the first option applies too, since that release's copies have no mark.

**What went wrong.** The first fix marked every copy of a sealed block. After a restore that is every copy, and the restore scenario then left a file open in seeds 193, 209, 544 and 646.
Marking only cut copies and those of unfinalized replicas did too: the replicas that an earlier restore has chosen are unfinalized, and are later trimmed.

**Cost.** If only marked copies remain, the file needs `declare-lost --blocks`, even if they have every byte. The same holds for a backup of version 4 beside a lost volume, without two members.

**What stays.** An unmarked prefix that release 0.4.0 has copied is still trusted if no volume is lost, or if two members have one.
So is a whole copy, on a member, of a replica that missed a Go or Rust append, or a copy of an old disk's replica that ends exactly where a truncate cut, once every longer replica is gone.

**Tests:** `RestoreOpenFilesTest.closesNoFileAtTheLengthOfATruncatedCopy` and `prefersATrashedReplicaToATruncatedCopyWithALaterStamp` failed before. `SealRuleTest` has the other cases.
