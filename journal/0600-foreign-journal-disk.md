# A journal disk of an earlier format replaced the log

**Found by:** An independent tester (a model), with `journal/earlier-format-disk-replaces-journal`. The healthy majority stopped
voting, copied the foreign checkpoint and deleted its own log.

**Cause:** Only the cluster id was compared, so marks, commit positions and checkpoints of another file system counted.

**Fix:** From feature version 3 the active sends the committed namespace id, and admitted nodes store it. Positions and
checkpoints count only between equal ids. A node with another id than a voting majority exits. A node without an id compares its
log with a peer's (`NamespaceVerifier`). Refusing every such node was rejected: it would also refuse one that was down when the id
was assigned.

**Test:** `ForeignDirectoryTest`. `RandomFaultTest` now runs each seed a second time with a namespace id.

**Rerun:** The script passes.

**Cost:** New stored fields. An unfinalized cluster is not protected.
