# A stream took an empty replacement for its own file

**Found by.** An independent tester (a model), `shared-stream-reads-replacement`.

**Symptom.** With expired tokens, a shared Java stream returned a false end of file, or the new file's bytes.

**Cause.** The stream compares only as many blocks as both lists have. It adopted the empty list of a file without a block, and then any other.

**Fix.** A stream's open of such a file lists one empty block with id 0, which equals no real one. A new stream has length 0, and never reads it.

**Test.** `OverwriteUnderStreamIT.streamDoesNotTakeAnEmptyReplacementForItsEnd` failed without the fix.

**Rerun.** No wrong read among 320, in one run.

**Cost.** `getFileBlockLocations` of an empty file has that entry if its length passes for a stream's, a multiple of 640 MiB.

**Not covered.** Streams with a short prefetch size, whose opens equal common requests for a prefix.
