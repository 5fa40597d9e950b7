# A copy of a node is admitted beside its original

**Found by:** The project's own records (K8).

**Cause:** A journal node knew of a copy only if the copy reached it. A storage node's copy has every stored id of the original.

**Fix:** Partly fixed. Servers tell each journal node which processes they reach. A node that hears from nobody while the copy
runs still counts the original. The storage case is unchanged: at its start, a copy has the same disk as a moved node with old
contents, which must be admitted.

**Test:** `DuplicateIdentityTest`. It and `NodeIdentityTest` each have an expected failure for what remains.

**Rerun:** There is no script.

**Cost:** A heartbeat field.
