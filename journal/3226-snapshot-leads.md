# A read showed as a change in a diff, and an abandoned block took a snapshot's bytes

**Found by** models, from the source.

- **A postponed compaction was an `M`.** The comparison included the hidden attribute in which a read moves the compaction time. It now ignores that attribute.
  Test: `CompactionTest.postponementIsNoDifferenceBetweenSnapshots`.
- **`abandonBlock` after `fsync` deleted recorded bytes,** which a snapshot can have. No known client sends it. It is now refused.
  Test: `DirectorySnapshotCallsTest.droppedOpenBlockIsListedWithoutLocations`, which now drops its block by a declared loss.
- **A diff needs read access to the unchanged ancestors of a change.** That is right, because the result names their entries. The guide now says so.
