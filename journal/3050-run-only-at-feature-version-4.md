# Run only at feature version 4 or later

## Problem

Eight known bugs, three of them losses, existed only before finalization at version 4, and each new fix would have needed three modes.
Independent testers (models) and the project's own records had found them.

## Decision

As in [1500](1500-version-cut.md), the first active server raises older data, now to version 4. Prefix copies, the data port's length query,
pending partial opens, the pairing of hedged copies and the limit on announced transactions are gone. Everything that replays old records stays.

| What a stopped migration still meets | Choice |
| --- | --- |
| A prefix copy's reserved block | The server's maintenance releases it. |
| The pairing tables of the retry cache | Records still maintain them, because release 0.4.0 reads them after a rollback. |
| Storage nodes that know no epoch id, beside a journal that was rolled back | Their transaction id is compared with the end of its epoch. Deleting all of version 3's detection would have hidden such a rollback. |
| Another cluster's `checkpoints` disk, before any `owner` file exists | A mount point is refused until the operator copies the `owner` file there. Checkpoints do not name their file system, and the journal cannot parse them. |

## What went wrong

The first rule compared the transaction id of every node that knew no change, so that the evidence would survive the node's first heartbeat reply.
`RollbackDetectionTest.intactJournalLeavesSafeModeAfterOperatorActionsOnAnOldCopyOfIt` refuted it: such a node also takes transaction ids from an old copy of the journal,
and then holds them against the intact one. So a server that crashes between that reply and its record of the evidence, at most 250 ms and a commit, now loses it.

## What stays

- Journal directories of versions 1 and 2 have no namespace id, so a foreign one with the same cluster id can still replace the majority's log. The id is only inside a
  checkpoint's chunks, and giving it to the nodes alone would make the servers discard their watermarks. It was not tried.
- `-expunge` in the first seconds after a migration can delete an expired trash checkpoint of version 1 or 2 ([1593](1593-trash-name-in-the-rename.md)).
- The journal's unordered process ids remain, for the time before a new or migrated cluster's first membership.

## Tests

Tests that ran a server at version 3 were deleted with their code. Those of restores now replay a backup whose upgrade record is rewritten to version 3.
Six tests of replica bounds across the finalization of version 3 have no successor. `UnfinalizedClusterIT` migrates a version 3 cluster of release 0.4.0.
`ForeignDirectoryTest.migratedNodeAdoptsMountedCheckpointsOnlyAfterTheOperatorHasIdentifiedThem` covers the mount.
