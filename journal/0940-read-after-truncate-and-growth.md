# Go and Rust read a prefix of a file that was truncated and rewritten

**Found by.** An independent tester (a model), `go-rust-read-prefix-after-truncate`.

**Symptom.** After a truncate and a `concat` between open and read, both returned the new bytes, cut to the old length.

**Cause.** `ReportedLengths` took the same file id with a greater length for growth.

**Fix.** It also records the block of the status's last byte, and requires a longer file to have it still. A truncate removes or replaces that block.

**Test.** `ReaderTrackerTest.refusesFileThatWasTruncatedAndHasGrownSinceItsStatus`.

**Rerun.** Both reads failed with an error. Go's read of a growing log still passed.

Rust's record first kept only the block of its shortest status, which another tester got past with an earlier status of the empty file
(`rust-earlier-status-hides-truncate`). It now keeps the last eight. `refusesRustATruncatedFileDespiteAnEarlierShorterStatus` failed before.

**Not covered.** A status that was taken while the last block was open and empty records no block.

**Still open.** The same tester's `go-read-of-grown-file-fails-after-failover`. Go's request holds only a path and a length, so a new active server cannot tell a file
that has grown from a longer replacement, and refuses both. A router could remember each status, but would have to decode responses; that was not built.
`ReaderTrackerTest.grantsGoAGrownFileAfterFailover` is expected to fail.
