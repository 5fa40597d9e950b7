# A node of an unfinalized cluster took one foreign peer's id

**Found by:** An independent tester (a model), by reading the code. In the simulator the node's log was replaced.

**Cause:** With the third node down, one peer with a trimmed, longer log counted as uncontested (0600).

**Fix:** While a node is silent, a node with records takes the id only from a majority, by comparing logs, or if a metadata
server has that id too.

**Test:** `ForeignDirectoryTest.nodeWithoutIdKeepsItsLogBesideOneForeignPeer`.
`obsoleteDiskFromBeforeTheNamespaceIdCatchesUpFromOnePeer` covers the legitimate case.

**Rerun:** There is no script.

**Cost:** A node that missed the finalization waits for the third node if no running server has its directory.
