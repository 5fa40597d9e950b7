# Run only at feature version 3 or later

## Problem

68 lines in 35 files asked for the feature version, and more branched on an old peer's behaviour. Each fix had to work in three modes, and 9 of 74 known
issues existed only before finalization.

## Decision

The first active server appends the upgrade record to version 3 before it builds its services. Nothing writes an older format. Everything that *reads* one stays:
the checks inside `apply`, uncompressed chunks, the first layout of extended attributes, journal directories without a namespace id.

| Option | Result |
| --- | --- |
| Raise old data straight to version 4 | Rejected. Nodes of the previous release pass the handshake, and would be stranded without an operator's decision. |
| Raise it to 3, and finalize as usual | Chosen. One upgrade path for everyone. |
| Refuse old peers in the handshake only | Not enough. The previous release speaks wire version 3 while it runs an unfinalized cluster at version 2, so a new standby would end that cluster's rollback at its first promotion. Each kind of node now halts when it sees such an active server. |

The rollback detector took "the last transaction minus one" as the end of the adopted log. The upgrade record would have moved that by one, and hidden the
loss of exactly one transaction during a migration. The position is now captured before the record.

The checkpoint writer had a list of the first release's tables, to keep newer ones out of its checkpoints. The previous release needs the same service, and a second
list would need a third. Instead a table gets its index with its first rows, so an empty one is in no checkpoint.

`NamespaceService` had three switches over the request types, which every new call edited. Each domain now registers its handlers. That loses the compiler's check
for a missing case, so the constructor checks the sealed interface's subtypes.

## What went wrong

Reading an absent `supported_version` as 0 instead of 1 looked like dead compatibility code. The scripted nodes of the tests and the warm-up's scratch nodes send none, and
96 tests failed.

## Tests

Tests that ran a server at version 1 or 2 were deleted if a twin at version 3 existed or the behaviour is gone, and otherwise moved to version 3. Three
expected failures then passed. No test can generate old records any more, so their replay is covered only by the stored fixtures and one handwritten record. The two
new fixtures were written by the releases 1304c9b and 4a24d60 with Debian's Go client: create 700 bytes, append, flush or not, and kill every process.
Unchanged uncompressed chunks of a version 1 checkpoint are no longer rewritten; they are compressed when they next change.
