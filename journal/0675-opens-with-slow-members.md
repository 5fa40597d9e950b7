# Opens with slow members

## Problem

From the project's own records (K28): the open of a file that is being written failed if each member took over 1.5 s.

## Cause

The client asks each member once. The answer opened the replica's file under the block's lock, which a writer holds during each sync.

## Fix

The answer comes from memory, without that lock. The server also waits up to 5 s for the first member that answers, before the client's
timeout starts. Members that need over 1.5 s for every answer from memory still fail the open, as they fail any read under
`client.data-timeout`.

## Checks

`DiskReplicaStoreTest.answersVisibleLengthWhileWriterSyncs` and `OpenBlockLocatorTest.waitsForMemberThatIsSlowerThanClientTimeout` fail
without the change.

## Cost

None.
