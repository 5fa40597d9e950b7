# Renaming a displaced storage node was reverted

**Found by:** Independent testers (models), with `displaced-node-loses-open-files`, `renamed-node-loses-open-files` and
`restarted-node-inherits-decommission`.

**Tried:** 0906 admitted the original under a permanent separate name. Its open blocks stayed with the former name, so stopping the
copy no longer recovered them. 0914 returned the name at a restart. That stranded the blocks that were open under the separate name,
and gave the original its copy's decommission. In both, recovery could close a file at the copy's length and trash the longer replica.

**Cause:** The members of open blocks and the service state belong to a roster entry. Renaming moved the volumes to another entry
without them. A correct version must move them too, in a journaled record; that was not attempted.

**Decision:** The original is refused again, as in a683e36, and K8 is open. The heartbeat fields and the stored address hash are gone;
no release had them. The token fix of the same commit (0908) stays.

**Test:** `NodeIdentityTest.servesReplicasOfOriginalThatWasSilentWhenItsCopyStarted` is expected to fail again. The three tests of
renaming gave way to `recoversClosedAndOpenBlocksOfDisplacedOriginalAfterItsCopyHasStopped`.

**Rerun:** Once each, on real processes at replication 1.

- The default case of `displaced-node-loses-open-files` passes. With `KEEP_COPY=1` it still fails: one file closes at the copy's
  1,000 of 2,000 bytes, and one stays open. The refused original keeps both replicas.
- `restarted-node-inherits-decommission` stops in its set-up, which drains the copy to the separate node.
- `renamed-node-loses-open-files` needs the separate name, so an adapted copy first stops the copy and restarts the original. All seven
  closed, open and appended files had every byte.
- With the leases recovered and a file written before that remedy, two of eight files were unreadable after it: the new one, and the
  one whose open block the copy also had.

**Cost:** The original's newer replicas are unreadable until an operator acts.
