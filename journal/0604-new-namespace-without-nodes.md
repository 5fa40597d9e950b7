# A newly formatted namespace acknowledged changes

**Found by:** The project's own records (K5).

**Cause:** Safe mode ended after 2 s if no storage node had been heard, so nothing revealed the mistaken format.

**Fix:** An empty namespace with an empty roster stays in start-up safe mode until a node registers, or an operator has left it
once.

**Test:** `BlockedStartTest.newNamespaceRefusesChangesUntilAStorageNodeRegisters`.

**Rerun:** There is no script.

**Cost:** A cluster without storage nodes needs one `safemode leave`. `cluster start` issues it.
