# A truncate adopted a lost copy, and the last intact replica was deleted

**Found by** an independent tester (a model).

**Symptom.** At replication 2, a truncate waited 10 s for a hung holder. The other holder had made its copy, and then lost the disk. The truncate succeeded,
and the hung node's replica was deleted when it returned.

**Cause.** The copy was adopted on results that were as old as the slowest order's timeout.

**Fix.** If any order fails, the nodes that succeeded confirm their copies, until a round has no failure. The last answer before an adoption is therefore
always from a holder. This is in `PrefixCopier`, so it also covers the new ids of a Go or Rust append and of `restore-appended`.

**Test.** `LostPrefixCopyTest.keepsTheOriginalBlockIfTheOnlyCopyIsLostBeforeItsAdoption` failed without the fix. The tester's script passes: the truncate fails, and the file is whole.

**Cost.** One more round of orders after a failure. A holder that stops after its copy no longer counts then, so the truncate can fail.
