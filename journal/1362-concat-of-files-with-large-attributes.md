# A concat of files with large attributes deposed the active server

**Found by** an independent tester (a model).

**Symptom.** One `concat` of 1,000 files with 500 KB of extended attributes each stalled the apply thread for over a second, and caused a failover.

**Cause.** Its record frees every source, and nothing bounded their attribute bytes. Each freed cell of 27 bytes also rewrote the allocator's header.

**Fix.** A `concat` is refused if its sources have more than 16 MiB of attributes. Freeing a blob writes the header once, and leaves the same state as before.
A delete's slice is still bounded only in inodes: a smaller one would change what its record does on a standby of an earlier release.

**Test.** In `XAttrCallsTest`, `refusesAConcatWhoseSourcesHaveTooManyAttributeBytes` and `freesEachCellOfAnAttributeWithOneWrite` failed without the fix.

**Rerun.** The tester's `concat` is refused in 67 ms, without a failover. A delete of those files returned in 110 ms, against 164 ms before, in one run each.

**Cost.** Such a `concat` must be split into several calls.
